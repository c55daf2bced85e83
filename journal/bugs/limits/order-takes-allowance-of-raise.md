# An order takes the allowance for the last part of a raise

- **Found:** By an independent tester (a model), on real processes, without a fault. Under a charge limit of 300 kW, another group's order took all of it.
  A raise that fitted was accepted without a warning, became `late`, and its sites still did not charge after `ready_by`. A larger raise overrode the
  order at first, and stopped just short of its target in the same way. aedc7887 has it too.
- **Cause:** `estimateRechargePower` returned zero within 0.1% of the capacity below the rest level. A site's own margin is about 0.025%,
  so a site could be below its floor without a rank above an order.
- **Fix:** A charge below the middle between the floors and the rest level gets the rank of a recharge. With the floors alone as that
  threshold, the raise stayed `late`, because a site reports its charge less one guard band.
- **Test:** `TestLastRechargeToAFloorGetsItsAllowanceBeforeAnOrder` and `tests/cases/order-takes-allowance-of-raise`.
- **Cost:** Under a full charge limit, a site that has lost one guard band to self-discharge briefly takes allowance from an order.
