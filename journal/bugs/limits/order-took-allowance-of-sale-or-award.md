# Another group's order took the allowance of a sale or an award

**Found.** An independent tester (a model) found it on real processes. Under a limit of 400 kW, a sale of 190 kW got 110 kW, and an award of 150 kW got 92 kW.

**Cause.** All targets shared one tier, and the power that an award holds was in none.

**Fix.** Trades are granted by rank, from the saved claims ([allowance-ranks](../../allowance-ranks.md)).

**Tests.** `TestSaleGetsItsAllowanceBeforeAnOrderOfAnotherGroup`, `TestSaleHasItsAllowanceWhenItStartsBesideAnOrder`, `TestAwardHoldsItsAllowanceBesideAnOrderOfAnotherGroup`.

**Cost.** An order gives up its allowance 1.5 s before a sale starts, or 8 s before beside a SunSpec inverter.
