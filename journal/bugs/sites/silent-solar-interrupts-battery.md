# A silent solar inverter interrupted the battery behind the same gateway

ID: connect-14

- **Found by:** a model tester, on real processes.
- **Symptom:** `device_fault` every 11 s, and 92% of the ordered energy.
- **Cause:** The solar inverter was read just before the command, and the inverter's next request timed out behind it.
- **Fix:** A solar inverter on the shared socket, and a meter that has failed, are read after the command. After their
  timeout the inverter's read is repeated for up to 5 s. A silent solar inverter is asked every 5 minutes.
- **Test:** `TestSilentUnitBehindAGatewayFailsNoRequestOfTheInverter`.
- **Rerun:** `silent-solar-interrupts-battery` passes.
- **Rejected or left:** A gateway that blocks for longer than the inverter's timer still causes a gap at each attempt.
- **Cost:** Shown solar power is up to 2 s older, and returns up to 5 minutes late.
