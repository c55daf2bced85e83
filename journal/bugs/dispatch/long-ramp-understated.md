# A Modbus cut late in the ramp of a recharge understates it (open)

ID: final22-1

- **Found by:** a model tester, on real processes.
- **Symptom:** An inverter ramped at 60 kW a second, and its link was cut 2 s after a recharge of 250 kW began. The site stated
  114 to 121 kW. The fleet imported 29 to 37 kW under an order to export 100 kW, which showed as not missed, with a range that lacked
  the true power (TRD3, D3).
- **Cause:** `isResponsePending` covers only the response delay, 1 s for SunSpec. A later sample counts as the final power, even if
  it is still rising. 9a195b37 counts none of the recharge.
- **Attempt:** None.
- **Test:** `TestKnownIssueRechargeThatRampsBeyondTheResponseDelayIsUnderstatedInAnOutage`.
