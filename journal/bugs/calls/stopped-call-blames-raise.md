# A stopped call blames a raise

- **Found:** By an independent tester (a model), on real processes. A stop suspended a call, and the only cause in `standby_call_short` was a raise that was due in 18 hours.
- **Cause:** Beside any open raise, the forecast took each difference between the plan's shortfall and its own for that raise.
- **Fix:** A raise counts only if it claims charge before the call ends and widens the shortfall. The message also says that a stop is in force.
- **Test:** `TestForecastOfAStoppedCallBlamesNoLaterRaise`, `TestShortfallOfACallNamesAStop`.
- **Cost:** None.
