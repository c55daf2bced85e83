# A restart of over 30 s dropped the next update of a slow register

ID: fixes4-8

- **Found by:** a model tester, on real processes, in a review of earlier fixes.
- **Symptom:** 0 of 5,527 Wh.
- **Cause:** Without a recent checkpoint the boot did not know the energy that the register had yet to show, so it took
  the update for a discontinuity.
- **Fix:** An expired checkpoint still supplies the balances, though not the meter epoch. After any new epoch at a boot,
  the first update of a register that has lagged behind the power may also hold 5 minutes of rated power.
- **Test:** `TestLongRestartKeepsTheNextUpdateOfASlowRegister`,
  `TestExpiredCheckpointDoesNotCountTheEnergyOfTheDowntime`.
- **Rerun:** `long-restart-loses-slow-register` passes.
- **Rejected or left:** That allowance for every first change would count a spike at an idle site. A reboot of
  the host was [fixed later](host-reboot-loses-slow-register.md).
- **Cost:** Two bytes in the checkpoint. A spike within the allowance, as that first update, counts as energy.
