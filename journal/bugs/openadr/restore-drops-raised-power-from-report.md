# A restore that lost a change of a call's power left its report unmarked

- **Found by** an independent tester (a model), in [the fix for lost extensions](restore-drops-extension-from-report.md).
- **How it showed.** The utility raised a call from 100 to 400 kW after the backup. The report had the lower energy, without `ESTIMATED` or an alarm.
- **Cause.** `isCoveredByCalls` compared only times.
- **Fix.** Only a call with the requested power covers a time.
- **Test.** `TestReportIsEstimatedIfARecoveryHasLostAChangeOfItsPower`.
