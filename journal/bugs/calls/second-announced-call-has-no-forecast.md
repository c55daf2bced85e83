# An announced call that overlapped an earlier one had no forecast

- **Found by:** an independent tester (a model), on real processes. aedc7887 has it too.
- **Symptom:** Two calls of 100 kWh were announced for one start, and the fleet could hold about 130 kWh by then. No answer,
  `shortfall_wh` or alarm showed a shortfall before the start. An earlier overlapping call of 14 Wh hid that of a large one.
- **Cause:** `ForecastCalls` took only the first scheduled call, and counted the release of only one call.
- **Fix:** Calls with the next start are forecast together, with the releases of all. A call that overlaps one of them, or
  an active call, gets the shortfall of the plan: its part by power as the lower end, and all of it as the upper end.
- **Test:** `TestOverlappingAnnouncedCallsHaveAForecast`, `tests/cases/second-announced-call-has-no-forecast`.
- **Left:** The answer to a call with a later start can precede the plan. `shortfall_wh` and the alarm then follow with it.
