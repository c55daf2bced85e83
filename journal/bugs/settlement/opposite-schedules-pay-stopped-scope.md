# Opposite schedules of a stopped scope are both credited

- **Found:** By a developer (a model), from the code of [the fix for a scope's own signal](own-signal-pays-stopped-sale.md). Likewise a sale that only the limits inside
  its scope block was credited beside its own opposite signal.
- **Cause:** All schedules of a scope were one layer, whose sum is zero. And the physical reach counted only the limits around the scope.
- **Fix:** The leader saves a bound if the scope can run in neither direction, and settlement then cancels nothing. A first version, for any reach below half of
  the rating, [settled accepted schedules short](bought-back-sale-under-limit-is-short.md). `listBlockingLimits` subtracts what each inner limit blocks.
- **Not chosen:** One layer for each schedule, or a bound at any reach. Admission accepts schedules by their sum, so a trader who sells and buys back
  several times, or whose batteries are then empty, would be short without any fault.
- **Test:** `TestOppositeSchedulesHaveAReachBoundOnlyWhileTheirScopeIsStopped`, `TestOppositeSchedulesCancelEachOtherOnlyIfTheirScopeCanRun`,
  `TestSaleBesideItsOwnSignalIsBoundedByTheLimitsInsideItsScope` and `tests/cases/opposite-schedules-pay-stopped-scope`.
- **Cost:** A trader who buys back a stopped sale sees both trades as short, with imbalances that cancel. Beside such trades and a limit that is not around their scope,
  the leader visits each limited site once a second, but not in a round with a request.
- **The check** expected the former rule, so `market` seed 15 failed with the fix. While the true batteries cannot run, it now counts the canceled energy as missing, which needs a later cause and an alarm, and fails a settlement that credits it
  (`TestOppositeSchedulesAreCreditedOnlyIfTheirBatteriesCanRun`).
