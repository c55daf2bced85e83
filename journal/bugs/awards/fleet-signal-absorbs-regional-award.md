# A fleet signal took the power of a regional award

Found by an independent tester (a model). A fleet signal ran the region at its limit, so a value of 150 kW moved it by 0 W. Only the trades inside an
award's scope were curtailed.

One function now gives the spare power of every target beside the awards in it, and the signal and schedules of an outer scope yield what
it lacks. From cluster version 7 the award states that as `outer_power_w`. `TestOuterSignalLeavesThePowerOfAnAward` shows it.

Cost: the outer trade loses that power also while no value uses it.

The first fix let an award's group carry nothing under a fleet order, not even its region's sale (seed 3098). Only power on top of the order is excluded now.
`TestGroupWithAnAwardCarriesItsRegionsSaleUnderAFleetOrder` shows it.
