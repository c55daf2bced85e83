# A modification in two steps lost the released energy in a split

ID: clients3-12

A model tester of the connectors found that an event whose power fell 15 s ahead, during a split, stopped after those 15
s.

**Cause.** The fix of connect-2 gave the successor only its own energy, and returned the rest to the commitment. The
next call could not release it again in the split.

**Fix.** The successor also carries the energy of the calls that follow it without a pause, and passes it on when the
next one starts.

**Wrong guesses.** Keeping the old call until the change was due would have run the wrong power through a stall.

**Test.** `TestCallsAfterAShortInterruptionKeepTheReleasedEnergy` failed without the fix.

**Cost.** Three fields of a call, from cluster version 4.
