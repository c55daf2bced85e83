# An inverter that started under the recovery probe returned to standby

ID: fixes4-13

- **Found by:** a model tester, on real processes, in a review of earlier fixes.
- **Symptom:** After three orders that were shorter than its 40 s to start, an inverter had not begun the next after 70 s.
- **Cause:** The short orders used up its 2 minutes, so it got `shortfall` and the probe. The probe started it, but ended
  before the center's setpoint came. That zero sent it back to standby.
- **Fix:** At a device that has a standby state, a successful probe lasts two more renewal intervals.
- **Test:** `TestInverterThatStartsUnderTheProbeDoesNotReturnToStandby`.
- **Rerun:** `short-orders-use-up-start-time` passes.
- **Rejected or left:** `shortfall` still shows until the probe has started the inverter, as the manual states. If a pause
  restored the 2 minutes, an inverter that never starts would keep confirming its share between short orders.
- **Cost:** 3% of rated power for up to 10 s more.
