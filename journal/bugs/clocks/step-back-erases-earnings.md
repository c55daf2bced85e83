# A clock step back erased the earnings of the repeated time

ID: clients9-7

- **Found by:** a model tester: 32,575 Wh were discharged, and 0 Wh sold.
- **Cause:** Both passes add up in one interval, which earnings dropped above 120% of the rated power.
- **Fix:** That limit grows with the interval's number of readings.
- **Test:** `TestBothPassesOfRepeatedTimeAreSold`.
- **Cost:** Under a tariff, such an interval's charge is billed at the mean of its passes, like its load, so that it sets
  no false demand peak.
