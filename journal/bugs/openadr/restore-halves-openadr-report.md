# A report omitted the part of an event before a restore

- **Found:** By an independent tester (a model), on real processes. The backup was older than a running event with a
  fixed start. The report had 1.96 of 4.0 metered kWh, without `ESTIMATED` or an alarm.
- **Cause:** A report sums saved calls, and only an event that starts on receipt was checked for a lost one.
- **Fix:** If an interval began before the recovery and before each of its saved calls, its report is `ESTIMATED`, and
  an alarm says why while it runs. The earlier energy is not added: the state cannot show whether the lost cluster had
  placed that call.
- **Test:** `TestReportIsEstimatedIfARecoveryMayHaveLostAPartOfItsCall`, `tests/cases/restore-halves-openadr-report`.
- **Cost:** An interval that started late for another reason before a recovery is `ESTIMATED` too.
