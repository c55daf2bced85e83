# The checkpoint of an earlier release counted as having no unregistered energy

ID: clients6

- **Found by:** a model tester, by reading. It was not run on real processes.
- **Symptom:** After an upgrade, a slow register's next update could start a meter epoch.
- **Cause:** Missing balances were read as zero, and not as unknown.
- **Fix:** They get the [allowance of a boot without a checkpoint](../settlement/long-restart-loses-slow-register.md).
- **Test:** `TestCheckpointKeepsTheBalancesIfItHasAny`.
- **Rejected or left:** As after a reboot, a site that stays idle can still miss that update.
- **Cost:** A spike within the allowance, as that first update, counts as energy.
