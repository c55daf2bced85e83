# A schedule's warning says that a future time has passed

- **Found:** By an independent tester (a model), on real processes, with a file that had one past interval and one 4 hours ahead.
- **Cause:** The warning took the start of the first saved interval for the present time. That of an award had the same mistake.
- **Fix:** Both state the time of the entry if that is earlier.
- **Test:** `TestWarningOfAPastIntervalStatesTheTimeOfTheSubmission`.
- **Cost:** None.
