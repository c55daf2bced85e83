# A Modbus cut during the ramp of a recharge understates it (fixed)

ID: final21-1

- **Found by:** a model tester, on real processes.
- **Symptom:** An inverter ramped at 100 kW a second, and its link was cut 0.8 s after a recharge of 250 kW began. The site stated
  55 kW. The fleet imported 95 kW under an order to export 100 kW, which showed as not missed, with a range that lacked the true power.
- **Cause:** Since 97bcc1f6, `isResponsePending` is false once a sample shows any charging, even within the response delay. The
  commit before it passes. 9a195b37 counts none of the recharge.
- **Fix:** Within the response delay, the commanded power counts whatever the sample shows.
- **Cost:** A battery that accepts less, and is cut off within that delay, counts at the command. The order shows that as unconfirmed.
- **Test:** `TestRechargeThatIsRampingCountsInFullInAnOutage`.
