# A nearly empty battery in a sale strands allowances

- **Found:** By an independent tester (a model), on real processes, without a fault. Under a limit of 600 kW, one group sold 100 kW, and another had an order
  of 500 kW. With one nearly empty battery in the first group, the order got 347 kW throughout. aedc7887 delivered both, so this is a regression.
- **Cause:** A site near its floor has a negative `Sustained.Max`, down to its rated power. `getSupply` counted that as forced charging,
  so the sale's other sites got allowances to offset it, at the sale's rank.
- **Fix:** Only `Available` forces power in a supply.
- **Test:** `TestNearlyEmptySiteInASaleStrandsNoAllowance` and `tests/cases/low-battery-in-sale-strands-allowance`.
- **Cost:** Under a full limit, such a site in a running trade may not restore its buffer of 1% until an allowance is free.
