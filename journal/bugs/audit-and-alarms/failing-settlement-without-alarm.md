# No alarm named a settlement that kept failing

A model tester noted it with settle-1: the only sign was a warning in the leader's log.

**Cause.** The job's result reached nothing but the logger.

**Fix.** The leader passes each result to the alarm recorder. `settlement_failing` is raised after a minute of failures
and names the cause. A new leader keeps it open until its own first result.

**Test.** `TestFailingSettlementRaisesAnAlarm`.

**Cost.** An attempt that hangs fails after 4 minutes, so the alarm can take 5.
