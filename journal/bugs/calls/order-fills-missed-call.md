# An order's energy made up for a missed call

ID: console-17

- **Found:** A model tester stopped the voters during a call beside an order. The call showed as delivered in full.
- **Cause:** The call's energy was capped over a whole segment, not at each time.
- **Fix:** A segment with a call and another trade is read every 2 s. The call gets at most the sum of what the fleet
  had for it in each step.
- **Tests:** `TestOrderDoesNotMakeUpForAnOutageOfACall`.
- **Rerun:** The reproduction `missed-call-shown-as-delivered` passes on real processes.
- **Cost:** 150 interpolations for each site in such an interval.
