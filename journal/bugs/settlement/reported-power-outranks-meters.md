# A short call was reported as delivered

ID: settle-2

- **Found:** A model tester paused a controller across the end of a call.
- **Cause:** The gap never became final, and while a site was missing, the reported energy outranked the metered.
- **Fix:** A gap between successive readings is final, and its registers bound it. From the first metering on, a call
  shows the metered energy and `uncertainty_wh`.
- **Tests:** `TestRegistersBoundAGapWithoutReadings`, `TestReportedPowerDoesNotOutrankTheMeters`.
- **Rerun:** The reproduction `short-call-reported-as-delivered` passes on real processes.
- **Cost:** A regional cut during a call raises `standby_call_missed` until the backlog arrives. Its message says that
  readings are missing.
