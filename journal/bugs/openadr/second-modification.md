# A second modification in a split stopped a call

ID: clients6-9

A model tester found that lowering a later interval during a split took its call to 0 kW.

**Cause.** The client cancelled the scheduled call first, which returned the energy that the active call carried for it.

**Fix.** Active calls are replaced first. A scheduled call is replaced in one entry too, which also ends a scheduled
call with the successor's reference. Replacing first was not enough, because those references conflict.

**Test.** `TestCarriedEnergySurvivesAFurtherModification` failed without the fix.

**Cost.** It caused [a regression](surplus-stays-released.md).
