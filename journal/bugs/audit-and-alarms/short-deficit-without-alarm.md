# A short deficit raised no alarm

ID: settle-11

- **Found:** A model tester saw a deficit in the standby report, and none in the alarm history.
- **Cause:** The report observes each entry, and alarms were evaluated once a second.
- **Fix:** The same observation passes the highest deficit to the next evaluation.
- **Tests:** `TestDeficitBetweenTwoEvaluationsIsInTheHistory`.
- **Rerun:** The reproduction `short-deficit-raises-no-alarm` passes on real processes.
- **Cost:** None.
