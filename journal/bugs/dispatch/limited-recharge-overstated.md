# An early Modbus cut overstates a recharge that the battery limits (open)

ID: final22-4

- **Found by:** a model tester, on real processes.
- **Symptom:** A battery accepted 50 kW of a recharge of 250 kW, and its link was cut 0.8 s after the command. The site stated 250 kW.
  The fleet exported 300 kW under an order of 100 kW (TRD3). The order's range included the true power.
- **Cause:** This is the stated cost of 5780206f: within the response delay, the command counts whatever the sample shows. The commit
  before it passes. 9a195b37 counts none of the recharge, and exports 50 kW.
- **Attempt:** None.
- **Test:** `TestKnownIssueLimitedRechargeCountsAtItsCommandInAnEarlyOutage`.
