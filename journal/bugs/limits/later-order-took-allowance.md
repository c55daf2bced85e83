# An order took the allowance of a sale that ended before its start

**Found.** An independent tester (a model) found it on real processes. The sale got 129 of 190 kW for its last 28 s, while 271 kW were unused.

**Cause.** Each scope asked for its maximum over the next 30 s.

**Fix.** Each time is granted by itself, the present first ([allowance-ranks](../../allowance-ranks.md)).

**Tests.** `TestRunningSaleKeepsItsAllowanceBeforeALaterOrder`.

**Cost.** Of two trades of one rank that do not fit together, the later waits for one move at its start.
