# A stop did not keep the charge of a limited recharge

- **Found:** By an independent tester (a model), on real processes. A site that had charged under a limit and was then
  stopped replaced none of 3 kWh of self-discharge.
- **Cause:** `stopLevel` stayed at the charge from the start of the limit.
- **Fix:** It follows the charge up while the battery charges within its allowance.
- **Test:** `TestStopKeepsTheChargeThatALimitedRechargeReached`.
- **Cost:** None.
