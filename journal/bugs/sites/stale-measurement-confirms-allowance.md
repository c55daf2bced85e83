# A measurement from before a pulse confirmed a lower allowance

- **Found:** By an independent tester (a model), on real processes. An enforced limit of 270 kW carried 368 kW for about
  1 s at each move of an allowance. Under a signal that reversed every 4 s, a site confirmed none.
- **Cause:** The site waited for a new measurement only after a running command beyond the allowance, and after every
  start or reversal.
- **Fix:** `recentCommands` holds every command that a measurement can still reflect. A site confirms an allowance once
  all of them fit it.
- **Test:** `TestAllowanceIsNotConfirmedByAMeasurementFromBeforeAPulse`,
  `TestReversalsWithinAnAllowanceDoNotDelayItsConfirmation`.
- **Cost:** After a pulse, a SunSpec site gives up its allowance up to 6 s later.
