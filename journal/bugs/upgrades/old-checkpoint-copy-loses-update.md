# A host's reboot lost an update of over 5 minutes of rated power

- **Found by:** a model developer, by reading the [checkpoint's copy](../settlement/host-reboot-loses-slow-register.md).
- **Symptom:** On real processes, 0 of 27,773 Wh were stored after 400 s without an update, and all with the fix.
- **Cause:** The copy was written once, when the lag began. The boot permits the first update only 5 minutes of rated
  power beyond that balance, and took a larger one for a discontinuity.
- **Fix:** The copy is written again for each minute of rated power by which the lag grows.
- **Wrong guess:** That the copy must be removed after the update. An old copy lost no energy in a test with higher and
  with lower registers, and a pending update always replaces it.
- **Test:** `TestHostRebootKeepsTheBalanceOfALaggingRegister`.
- **Cost:** At most one more synced write a minute, and only while a register lags.
