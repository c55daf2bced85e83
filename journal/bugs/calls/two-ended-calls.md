# An order got the unused energy of two ended calls

ID: fixes8-3

A model tester ended two calls 5 s apart. The enforced reserve stayed at 1,221 of 1,373 kWh, while an order sold the rest.

**Cause.** Shares took back only what the requirement of the lowered commitment needed, and `State.Apply` then cleared
`UnusedRelease`. A model reviewer also saw the whole release of a small call stay unused: the allocator skips headrooms
below 2% unless they complete a bound.

**Fix.** An unused release serves the contingency of the whole commitment, in headrooms of any size, and is cleared only
after the last call.

**Test.** `TestTwoCallsThatEndEarlyRestoreTheContingency` and `TestUnusedReleaseOfASmallCallRestoresTheContingency`. An
earlier test required the order to get that energy. `TestEndedCallsEnergyRestoresTheContingencyOfTheWholeCommitment` is the
same test with that one assertion reversed.

**Cost.** Orders no longer get that energy during the remaining calls.
