# An award's interval after a gap held no energy

Found by an independent tester (a model). After the signal had used the first interval, an order took the energy of the second, which delivered 5 of
200 kW. The energy that the signal had moved was subtracted from every later interval, and nothing restores it in a gap.

It now counts only until the next gap, in which cluster version 7 sets it to zero. A sale in a gap without the time to recharge must leave the energy
of both intervals. `TestAwardHoldsItsEnergyAgainAfterAGap` and `TestSaleInAGapLeavesTheEnergyOfBothIntervals` show it.

Cost: such a sale can be smaller by the energy of one interval.
