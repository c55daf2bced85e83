# A clock step back corrupted earlier orders

ID: settle-4

- **Found:** A model tester accepted a step of -70 s after four orders. A review added that trades after a step into a
  closed month appear in no report.
- **Cause:** The meter sorted the readings of both passes by time.
- **Fix:** It sorts them by sequence, splits them where time steps back, and adds up the passes. From cluster version 4,
  a step into a closed month is refused.
- **Tests:** `TestRepeatedTimeKeepsTheEnergyOfItsFirstPass`, `TestStepIntoAClosedMonthIsRefusedFromVersion4`.
- **Rerun:** The reproduction `clock-step-back-corrupts-settled-orders` passes on real processes.
- **Cost:** Energy of the second pass counts for a trade that the first pass had at that time. A step into a closed
  month waits until the clocks have left it.
