# The checker reported P6 for overlapping calls

**Found.** A model placed two calls at the same instant in a scenario.

**Cause.** Each call was charged with every share that fell during its run, including those of the other call.

**Fix.** The limit is the sum over the calls that are placed with it or during its run. More than that is still reported.

**Test.** `TestOverlappingCallsMayReleaseTheSumOfTheirEnergies`.

**Cost.** None.

**Review.** A second model showed that a later call excused an earlier call's excess. The limit now also holds just before each
further call: `TestLaterCallExcusesNoEarlierRelease`.
