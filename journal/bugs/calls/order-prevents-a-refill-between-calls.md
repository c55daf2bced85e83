# An order prevents the refill between two announced calls (fixes19a-7, open)

- **Found by** a model tester. Each call fitted into the commitment. The order ran at 69 kW during the first, and then held the fleet
  at 0 W, so the second got 41%. `standby_call_short` showed.
- **Cause.** Sites charge against orders for a schedule, but not for an announced call. The refill had 12 hours left.
- **Failed attempt.** Running the schedules' comparison for calls too changed nothing in the test. A shorter `--refill-within` on the
  first call makes the refill override the order, as for any deadline.
- **Test.** `TestKnownIssueOrderPreventsTheRefillBetweenTwoAnnouncedCalls` is expected to fail.
