# A short blackout within a Modbus outage lost the update of a slow register

ID: clients6-2

- **Found by:** a model developer, in a test. Real processes confirmed it.
- **Symptom:** 55 of 1,721 Wh were stored.
- **Cause:** A fall of the charge within its measurement error explained no energy, so the update started a meter epoch.
- **Fix:** Such a fall explains up to twice its own size.
- **Test:** `TestShortBlackoutWithinAnOutageKeepsTheUpdateOfASlowRegister` was the expected failure.
- **Rejected or left:** Allowing the whole error after every outage would count spikes at idle sites. A blackout that
  does not move the state of charge is still unexplained (reasoned only).
- **Cost:** A lasting spike of up to twice the fall counts as energy.
