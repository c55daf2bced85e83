# A slow register earned nothing, and then the price and demand of one interval

ID: clients9-3

- **Found by:** a model tester: with updates every 10 minutes, 33,134 Wh were discharged, and 0 Wh sold.
- **Cause:** Earnings dropped an interval above 120% of the rated power as the energy of a gap. A smaller update had the
  price of its reading's interval, and a charge set a false demand peak there. The totals did not say when the energy flowed.
- **Fix:** The store sums each interval's power samples, and counts those that changed a register. Where updates are over
  5 s apart, earnings and plans divide the metered energy in proportion to those sums. The registers' sum does not change,
  and energy that the power does not explain stays in its gap or with its update. In older totals, which have no samples,
  an overload is divided among the fewest intervals that can hold it.
- **Failed attempt:** The store marks an update in an interval's first reading as a gap. At first such marks shared the
  energy of a real gap, which kept 46,986 of 60,000 Wh. A mark now counts only beside missing readings.
- **Rejected:** [Estimating the register at the site](slow-register-settles-zero.md). Reading the raw readings
  would change a month's earnings when they expire.
- **Open:** An update counts in the month of its reading (`TestKnownIssueUpdateAfterTheStartOfAMonthCountsInIt`). Moving
  it would make a month's closing wait for the next update, which can take any time.
- **Failed attempt:** Each month read 15 minutes beyond both of its ends. That passed the known issue's test. But 3,000 Wh
  whose update came 400 s after a month's end were in neither month if the first was read, as for a closing, before it.
- **Tests:** `TestUpdateOfASlowRegisterIsSold`, `TestUpdateOfASlowRegisterEarnsThePriceOfEachInterval`,
  `TestUsageOfASlowRegisterFollowsThePower`, `TestGapOfASlowRegisterKeepsItsEnergy`,
  `TestRedistributionKeepsTheSumOfEachRegister`.
- **Rerun:** On real processes, an order of 2 kWh just before the price fell from 1,000 to 100 earned 0.20 before and 2.00 after.
- **Cost:** From cluster version 4, a further total for each interval in which a battery runs, and a further read for
  each site of a report. Neither was measured.
