# Schedules that were accepted under a limit were settled short

- **Found:** By an independent tester (a model), on real processes. A group of 500 kW had a limit of 200 kW. A trader then sold 180 kW, bought 360 kW and sold 360 kW.
  The group ran at their sum, but they were credited 30 to 44% less, without an alarm.
- **Cause:** A regression of [the fix for a stopped scope](opposite-schedules-pay-stopped-scope.md). It bounded what schedules cancel below half of the rated power,
  but admission accepts them by their sum.
- **Fix:** Schedules cancel each other in full unless the scope's reach is zero in both directions, to within its tolerance. Admission accepts no first schedule there,
  so the cause came later. The leader then also names them in `schedule_at_risk`, which it had not done while their sum was on target.
- **Not chosen:** Half of the limited power. An earlier stop of most sites would have had the same effect as the limit. The smallest schedule is no bound either,
  because amendments can raise both beyond the reach.
- **Test:** `TestOppositeSchedulesAcceptedUnderALimitHaveNoReachBound`, `TestOppositeSchedulesHaveAReachBoundOnlyWhileTheirScopeIsStopped` and
  `tests/cases/bought-back-sale-under-limit-is-short`.
- **Left:** A later limit or stop that leaves some power has [its own fix](later-limit-pays-opposite-schedules.md).
- **The check** had copied the product's rule, and so passed this. A second reader (a model) saw that. It now expects the whole energy under a limit
  (`TestOppositeSchedulesUnderALimitAreDueInFull`).
