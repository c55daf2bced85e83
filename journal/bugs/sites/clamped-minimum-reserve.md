# An inverter with a minimum reserve of its own stopped a site without a floor

ID: site-19

- **Found by:** a model tester, by reading. A deterministic test confirms it.
- **Symptom:** Every command failed if the device clamped or refused a low `SoCRsvMin`.
- **Cause:** Since the minimum reserve includes a guard band, a floor of zero is written too.
- **Fix:** With a floor of zero the driver writes the value once, and accepts a higher one.
- **Test:** `TestDeviceThatKeepsAHigherMinimumReserveRunsOnlyWithoutAFloor`.
- **Rejected or left:** Any other floor that the device does not retain still raises `command_refused`. Accepting it would
  confirm a share that the device cannot deliver, or cannot protect in a blackout.
