# An order spends the free charge of a call that follows a refill (fixes19a-6, open)

- **Found by** a model tester. A call beyond the commitment was announced for a time after an earlier call's refill. Beside an order
  that outlasted both, it got 2,002 of 6,667 Wh.
- **Cause.** `findNextCallEnd` assumes that such a call needs no present charge. But a refill restores only the commitment, and the
  order's target prevents all other charging.
- **Failed attempt.** Keeping the energy of all announced calls passes the test, but holds an order back for daily calls that
  refills cover, which `TestOrderLeavesOnlyTheEnergyOfTheNextOfDailyCalls` forbids.
- **Test.** `TestKnownIssueOrderSpendsTheFreeChargeOfACallAfterARefill` is expected to fail.
