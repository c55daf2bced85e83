# A dry run accepted a schedule without a reference

- **Found by** an independent tester (a model).
- **Symptom:** It exited with 0, and the submission was refused.
- **Cause:** The check of the fit needs no reference.
- **Fix:** The dry run still prints the intervals, and then fails.
- **Test:** `TestDryRunOfAScheduleNeedsItsReference`.
- **Cost:** Such a dry run now exits with 1.
