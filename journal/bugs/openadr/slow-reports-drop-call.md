# Slow reports kept a call from being placed

An independent tester (a model) let `/reports` time out with five reports pending. Each poll took 50 s, and a call of 25 s was never placed.

**Cause.** The poll waited up to 10 s for each report in turn.

**Fix.** The requests run beside the polls, which wait 2 s for all of them together. Stopping at the first timeout was rejected, because each poll would still take 10 s.
A job of its own was rejected, because both would write the same saved progress.

**Test.** `TestSlowReportsDelayNoCall` failed without the fix.
