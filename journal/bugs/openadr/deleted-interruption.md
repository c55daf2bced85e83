# Deleting a short event in a split stopped the long one

ID: core6-4

A model tester found that deleting or extending an interruption during a split took the long call to 0 kW.

**Cause.** The client cancelled the scheduled call first, which returned the energy that the active call carried for it.

**Fix.** Active calls are replaced first. A scheduled call is replaced in one entry too, which also ends a scheduled
call with the successor's reference. Replacing first was not enough, because those references conflict.

**Test.** `TestCarriedEnergySurvivesAFurtherModification` failed without the fix.

**Cost.** It caused [a regression](surplus-stays-released.md).
