# A group's order kept allowances from its region's order

**Found.** An independent tester (a model) found it on real processes. A region's order of 380 kW got 220 kW under a limit of 400 kW, beside a group's order of 20 kW.

**Cause.** A trade of the limit's own scope asked for nothing.

**Fix.** Every trade asks for its power at the sites that it steers ([allowance-ranks](../../allowance-ranks.md)).

**Tests.** `TestOuterOrderGetsTheAllowanceThatAnInnerOrderLeaves`.

**Cost.** None known.
