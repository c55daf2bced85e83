# Trades after a clock step back into a closed month appeared in no report

- **Found:** A review found it in the code. It was not run on real processes.
- **Cause:** Reports read a closed month only from its record, which never changes.
- **Fix:** From cluster version 4, `clock accept` refuses a step into a closed month.
- **Tests:** `TestStepIntoAClosedMonthIsRefusedFromVersion4`.
- **Cost:** Calendar time stays ahead until the clocks have left that month.
