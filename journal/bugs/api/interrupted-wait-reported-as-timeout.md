# Ctrl-C during `--wait` was reported as a timeout of all voters

- **Found by** an independent tester (a model).
- **Symptom:** `stop` and `sites set-service` blamed healthy voters.
- **Cause:** The read after the wait used the cancelled context.
- **Fix:** The error says that the change is saved and the wait was interrupted.
- **Test:** `TestInterruptedWaitIsNotReportedAsATimeout`.
- **Cost:** None.
