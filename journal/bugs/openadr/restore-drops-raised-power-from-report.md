# A restore that lost a change of a call's power left its report unmarked

- **Found by** an independent tester (a model), by reading [the fix for lost extensions](restore-drops-extension-from-report.md).
- **How it showed.** Only in the Go test: a call's power rose after the backup, and its report had neither `ESTIMATED` nor an alarm. The tester's script for real processes did not show it.
- **Cause.** `isCoveredByCalls` compared only times.
- **Fix.** Only a call with the requested power covers a time.
- **Test.** `TestReportIsEstimatedIfARecoveryHasLostAChangeOfItsPower`.
