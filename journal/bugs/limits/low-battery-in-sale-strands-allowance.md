# A nearly empty battery in a sale strands allowances

- **Found:** By an independent tester (a model), on real processes, without a fault. Under a limit of 600 kW, one group sold 100 kW, and another had an order
  of 500 kW. With one nearly empty battery in the first group, the order got 347 kW throughout. aedc7887 delivered both, so this is a regression.
- **Cause:** Not established. The nearly empty battery charges at 2.5 kW. The other one runs at 102 kW, and has an allowance of its rated 250 kW.
- **Test:** `TestKnownIssueNearlyEmptySiteInASaleStrandsNoAllowance` and `tests/cases/low-battery-in-sale-strands-allowance`.
- **Status:** Open.
