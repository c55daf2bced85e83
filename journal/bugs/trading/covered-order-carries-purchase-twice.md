# A region whose sites all have inner orders carries a whole purchase

- **Found:** By an independent tester (a model), on real processes without a fault. aedc7887 has it too.
- **How it showed:** The fleet bought 700 kW, of which the other region charged 500. A region with an order that its groups' orders left no site for carried 700 kW in place of 200. The purchase was credited with 86%.
- **Cause:** Dispatch excused an unreachable order only down to zero, and took the inner orders' opposite power for a recharge that the fleet must offset. Settlement measured
  the carried power from the region's order, and so credited none of it.
- **Fix:** Both measure from the scope's [base](../../nested-trades.md).
- **Test:** `TestCoveredOrderCarriesOnlyWhatOtherSitesLackOfAPurchase`, the tests of `position/nested_trades_test.go` and the case `covered-order-carries-purchase-twice`.
- **Cost:** See the base.
