# An order takes the allowance for the last part of a raise

- **Found:** By an independent tester (a model), on real processes, without a fault. Under a charge limit of 300 kW, another group's order took all of it.
  A raise that fitted was accepted without a warning, became `late`, and its sites still did not charge after `ready_by`. A larger raise overrode the
  order at first, and stopped just short of its target in the same way. aedc7887 has it too.
- **Cause, from the code:** `estimateRechargePower` returns zero within 0.1% of the capacity below the rest level, so that part has no rank above an order.
- **Test:** `TestKnownIssueLastRechargeToAFloorGetsItsAllowanceBeforeAnOrder` and `tests/cases/order-takes-allowance-of-raise`.
- **Status:** Open.
