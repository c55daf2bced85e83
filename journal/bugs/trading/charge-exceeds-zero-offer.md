# The console warned that a deliverable charge exceeded an offer of 0 kW

ID: console-5

- **Found:** A model tester ordered a charge of 300 kW.
- **Cause:** `min_power_w` summed the ranges that the sites report under their demand limits, which an order outranks.
- **Fix:** It adds the same headroom beyond a demand limit that dispatch uses.
- **Tests:** `TestLowestPowerIgnoresDemandLimitsThatAnOrderOutranks`. In the demo, the figure went from 0 to -12.9 MW.
- **Cost:** None.
