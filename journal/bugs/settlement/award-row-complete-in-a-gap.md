# An award's row was complete between its intervals, and could not be selected

- **Found:** An independent tester (a model), on real processes.
- **Symptom:** The row had 222 Wh and later 444 Wh. `settlement show award-1` was refused.
- **Cause:** An award's spans end at the present, and the pattern of `trade` lacked its name.
- **Fix:** Reports use the end of its last interval, and accept the name.
- **Tests:** `TestAwardIsInProgressBetweenItsIntervals`, `TestSettlementRefusalsNameTheirCause`.
- **Cost:** None.
