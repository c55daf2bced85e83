# A lowered following call kept its whole release

ID: fixes7a-7

A model tester of the fixes found the enforced reserve at 541 of 1,424 kWh after the utility lowered an interrupted event.

**Cause.** Since the fix of core6-4, a scheduled call is replaced, and only a cancellation returned carried energy.

**Fix.** Each replacement states the energy of all following calls, and the surplus returns.

**Test.** `TestLoweredFollowerReturnsItsCarriedSurplus` failed without the fix.

**Cost.** None.
