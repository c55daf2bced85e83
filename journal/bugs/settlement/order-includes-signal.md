# An order's delivered power and energy included a signal

ID: console-3

- **Found:** A model tester sent a signal of 1.8 MW during an order of 360 kW, which showed 1.26 MW.
- **Cause:** Only standby calls were subtracted from the power of the scope.
- **Fix:** The order and the signal share the scope's power as in settlement. The saved run does so from cluster version
  4.
- **Tests:** `TestDeliveryOfAnOrderLeavesOutTheSignal`, `TestRunOfAnOrderLeavesOutTheSignalFromVersion4`.
- **Cost:** None. `final_power_w` is still the power of the whole scope, as documented.
