# A call suspended a sale that took none of its release (fixes13a-4)

**Found.** A model tester sold 333 Wh from two full sites with weak inverters, and placed a call. The sale got 13 Wh. It was a
regression of the fix of fixes10c-5.

**Cause.** That fix compared the returnable charge, less each site's rest margin, with the undelivered release. In a fleet with
little other free charge this fails from the start of the call, wherever the trades discharge.

**Fix.** Trades also continue if they cannot take the release: their regions discharge only charge beyond the share limits, or
all sites stay within the power that they can sustain until the call ends.

**Tests.** `TestCallSuspendsNoSaleThatLeavesItsRelease`, `TestCallSuspendsAnOrderForTheReleaseOfAnotherRegion`.

**Cost.** A trade above the sustained power of its sites is still suspended if any of them holds release, because dispatch
would take that too.
