# Open: energy that a trade did not cause counts for it (also n-z 26)

ID: a-m-13

- **Found:** In `market` seed 1208, and in a real run with two steps between readings. The journal admitted both.
- **Cause:** A reading has registers and a power, but neither the reason for that power nor the time of a step.
- **Not fixed:** The stored readings cannot separate a floor's recharge from a trade, or resolve two steps within 2 s. A
  fix needs a register for each purpose, or a reading at each change of setpoint, in the site protocol and the store. That
  was not attempted. Capping a trade at its request would hide real imbalance, which the market bills. Leaving out the
  recharging sites would be wrong too, because dispatch makes the others offset them.
- **Failed attempt:** A fleet trade took no more charge than it had requested. That passed the known issue's test, and failed
  `TestNoEnergyIsAttributedTwiceOrLost`: metered energy belonged to no trade. A site that overshoots an order has the same
  readings as one that recharges, so no rule on the stored readings is right for both.
- **Tests:** `TestKnownIssueRechargeOfAFloorCountsForATrade` and `TestKnownIssueTwoStepsBetweenReadingsShiftEnergy` are
  expected to fail.

**Later review.** Two designs were examined, and neither was built. Leaving flagged readings out, as for an island, is
wrong in the usual case: other sites offset the recharge, and the trade would be credited with their extra discharge.
Removing only the part that was not offset needs a new flag from the sites, a second register in the meter curves and
the rows by site, and a report for energy that then belongs to no trade.
It would also fail the `settlement` check, which requires the trades together to be settled at all that the batteries
metered under them.
