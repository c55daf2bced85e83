# A longer call with the same start hid an announced call's shortfall

- **Found by:** an independent tester (a model), on real processes. A regression of the fix for
  [the second announced call](second-announced-call-has-no-forecast.md): aedc7887 passes.
- **Symptom:** An announced call of 3 MW in a fleet of 2.4 MW showed a shortfall of 9.6 kWh. A longer call of 1 kW with the same
  start set `shortfall_wh` to zero and cleared `standby_call_short`. The shortfall showed again only once the calls ran.
- **Cause:** `ForecastCalls` checked only the end of the call with the largest deficit before the release. The release covered
  that deficit, and the lack of power until the shorter call's end was not checked.
- **Fix:** The forecast takes the largest deficit after the release, over the ends of all calls.
- **Test:** `TestLongerCallKeepsTheShortfallOfAnAnnouncedCall`, `tests/cases/longer-call-hides-announced-shortfall`.
- **Cost:** A forecast makes three more passes over the sites for each distinct end.
