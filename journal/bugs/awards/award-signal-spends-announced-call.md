# An award's signal spent the energy of an announced call

Found by an independent tester (a model). A value that outlasted the award's duration took 4,148 Wh, and the call got 3,060 of 5,000 Wh. An award's
power was firm without a bound, so no band limited it. It took the energy of an earlier sale in the same way.

A signal that has spent its award's energy now gets only unsold energy. If the call needs the held energy too, the award is withheld.
`TestAwardSignalLeavesTheEnergyOfAnAnnouncedCall` and `TestAwardSignalBeyondItsEnergyLeavesThatOfASale` show it.

Cost: such a signal can stop beside sold energy, which is the award's error.
