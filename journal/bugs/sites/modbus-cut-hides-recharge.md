# A Modbus cut hid a running recharge, so the fleet imported under a call

ID: clients17-1

- **Found by:** a model tester, on real processes. 3c86fe0 has it too.
- **Symptom:** A site recharged at 250 kW when its inverter became unreachable. Under a call of 100 kW, the fleet's true
  power was -150 kW, and the call showed full delivery.
- **Cause:** A failed read was a sample of 0 W, although a recharge has a timer of up to 5 minutes.
- **Fix:** Until that timer ends, the site reports and states the recharge's last measured power, and offers no other.
  The other sites make up for it, as for a silent site.
- **Test:** `TestRechargeOfAnUnreachableInverterIsStatedUntilItsTimeout` failed without the fix.
- **Rerun:** The tester's case delivers 100.3 kW.
- **Cost:** If the unreachable inverter has in fact stopped, the fleet exceeds its target by that power until the timer
  ends. The controller sees the same failed requests in both cases, so no rule is right for both
  (`TestKnownIssueUnreachableInverterThatHasStoppedCountsAsRecharging`).
- **Left:** A controller that restarts during the cut knows no running command.
- **Second test:** A model tester cut the link before a sample showed the recharge. It now counts at its accepted power
  (`TestRechargeThatNoSampleHasShownIsStatedInAnOutage` failed without that), and the case delivers 100.5 kW, not -150 kW.
  The tester also confirmed the cost: 350 kW for an order of 100 kW, [shown as 100 kW without a range](../dispatch/assumed-recharge-shown-as-measured.md).
