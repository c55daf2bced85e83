# With registers that update every 10 minutes, a site earned nothing

- **Found by:** a model tester: 33,134 Wh were discharged, and 0 Wh sold.
- **Cause:** Earnings dropped an interval above 120% of the rated power as the energy of a gap.
- **Fix:** If the adjacent intervals have readings and an unchanged register, the energy is divided among the fewest that
  can hold it.
- **Open:** The totals do not say when the energy flowed, so a smaller update has the price and the demand of one interval.
  [Estimating the register at the site](clients9-2-slow-register-settles-zero.md) was rejected.
- **Tests:** `TestUpdateOfASlowRegisterIsSold`. `TestKnownIssueUpdateOfASlowRegisterEarnsThePriceOfOneInterval` is expected
  to fail.
- **Cost:** None.
