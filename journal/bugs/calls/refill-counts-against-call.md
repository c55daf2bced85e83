# A short refill made a delivered call look missed

ID: core12-4

- **Found by:** a model tester, on real processes.
- **Symptom:** The batteries gave 5,166 of 5,000 Wh. The call showed 4,728 Wh and raised `standby_call_missed`.
- **Cause:** The refill ran for 0.2 s, between two readings. The estimate used only the net of both registers, so it
  spread that charge over the 2 s, partly into the call.
- **Fix:** If a battery runs at only one of two readings, its step is located by the register of that direction. The
  other register's energy lies on the idle side of the step.
- **Test:** `TestChargeBetweenTwoReadingsIsNotSettledInADischarge`.
- **Rerun:** Three runs showed 5,045 to 5,116 Wh, and no alarm.
- **Left:** At a battery that is idle at both readings, such a charge is still spread evenly, like other
  [steps between two readings](../clocks/two-steps-between-readings.md).
- **Cost:** Not measured. The estimate has a few more operations.
