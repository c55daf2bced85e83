# A register's dip across a long restart counted as energy

ID: site-17

- **Found by:** a model tester, by reading. A deterministic test confirms it.
- **Symptom:** A register fell by 100 Wh before or during a downtime of over 30 s, and its return counted as energy.
- **Cause:** The boot discarded the checkpoint, and with it the fall and the earlier value.
- **Fix:** It now [uses both](../settlement/long-restart-loses-slow-register.md).
- **Test:** `TestRegisterDipAcrossARestartAddsNoEnergy`.
- **Rejected or left:** A reboot of the host loses the checkpoint. A return that rated power could explain then counts.
