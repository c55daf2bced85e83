# The check of sales takes a region's unreachable power for carried power

- **Found by** `market` seeds 70227 and 600625 at 8c6a65f9, with "no alarm named schedule".
- **Cause.** A stopped region, or one whose order exceeds its rating, can be within the range that an opposite trade of the fleet gives its target. The check then divided that region's error among
  all regions that carried the fleet's trade, and found a delivered sale short. It also missed most of the shortfall of the stopped region's own schedule.
- **Fix.** What a region cannot reach is its own error, as in settlement and in the alarm.
- **Test.** `TestCheckGivesUnreachablePowerToTheRegionThatLacksIt`, which compares all three.
