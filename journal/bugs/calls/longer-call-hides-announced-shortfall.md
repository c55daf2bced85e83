# A longer call with the same start hides an announced call's shortfall (open)

- **Found by:** an independent tester (a model), on real processes. A regression: aedc7887 passes.
- **Symptom:** An announced call of 3 MW in a fleet of 2.4 MW shows a shortfall of 9.6 kWh. A longer call of 1 kW with the same
  start sets `shortfall_wh` to zero and clears `standby_call_short`. The shortfall shows again only once the calls run.
- **Cause (from the code):** `ForecastCalls` forecasts both together. `selectHorizon` selects the longer call's end by the deficit
  before the release. The release covers that deficit, and the lack of power until the shorter call's end is not checked.
- **Test:** `tests/cases/longer-call-hides-announced-shortfall`.
