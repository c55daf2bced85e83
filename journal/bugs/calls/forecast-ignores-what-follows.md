# A call's forecast ignores the steps of a limit and a later call

- **Found by** `mixed` seeds 25, 141 and 35, without a fault. Not run on real processes.
- **How it showed.** An announced call had no shortfall in its forecast, and got 86 of its 467 kWh under a step that was saved before it. Another got 70% beside a call that started 1 s later.
- **Cause.** The forecast used the limits' present values, and only the calls with the next start.
- **Fix.** A limit with steps counts at its mean during the calls, with its guards and up to their power. Beside a later call, the plan gives the upper end, as it does beside a raise.
- **Failed attempt.** The plan for the steps too. It is too coarse: it gave 18 to 20 kWh for true shortfalls of 10 to 12 kWh.
- **Tests.** `TestCallForecastCountsTheStepsOfALimit`, `TestCallForecastCountsALaterCallBesideIt`.
- **Cost.** Each limit counts at its own mean, so the forecast is too low for nested limits whose low steps fall at different times.
