# 50 awards kept the leader's lock busy

**Found.** A profile of the case with 199 announced calls, and then `tests/cases/full-tables`.

**Cause.** Each round computed the targets of all claims five times for each award, in each interval. Each saved order also listed the displacements of
the whole position under the lock, for 17 ms beside full tables.

**Fix.** Both use only the claims of the scopes concerned. [many-intervals](../../many-intervals.md) has the figures. No result changes.

**Test.** `BenchmarkStaggeredOrdersBesideAwards` times it.
