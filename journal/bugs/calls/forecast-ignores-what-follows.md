# A call's forecast ignores the steps of a limit and a later call

- **Found by** `mixed` seeds 25, 141 and 35, without a fault. Not run on real processes.
- **How it showed.** An announced call had no shortfall in its forecast, and got 86 of its 467 kWh under a step that was saved before it. Another got 70% beside a call that started 1 s later.
- **Cause.** The forecast used the limits' present values, and only the calls with the next start.
- **Fix.** A limit with steps bounds the energy by its mean during the calls, with its guards. `computeStepShortfall` follows the steps of all limits, and bounds the power at each time.
  Beside a later call, the plan gives the upper end, as it does beside a raise.
- **Failed attempts.** The plan for the steps too is too coarse: it gave 18 to 20 kWh for true shortfalls of 10 to 12 kWh. The mean alone, up to the calls' power, hid
  the shortfall of a low step beside unlimited sites. An independent tester (a model) found that in the code, and wrote the case `limit-step-hides-call-shortfall`.
- **Tests.** `TestCallForecastCountsTheStepsOfALimit`, `TestCallForecastCountsALaterCallBesideIt`.
- **Cost.** One more pass over the sites for each forecast while a limit has steps. The bound on power ignores what silent sites keep of a limit.
