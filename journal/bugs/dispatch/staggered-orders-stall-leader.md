# Staggered orders of groups stalled the leader

Found by an independent tester (a model). With 990 future orders for 500 groups, stops took seconds or got 503, sites
lost their leases, and a saved fleet order was answered with a timeout.

Each round did all the work of 512 intervals, and the order's estimate ignored the request's deadline.
[many-intervals](../../many-intervals.md) has the fix and its cost. `TestRoundsDivideManyIntervalsInBoundedSteps` and
`TestAbandonedComputationKeepsItsSlotUntilItEnds` show it, and `BenchmarkStaggeredOrders` times it.
