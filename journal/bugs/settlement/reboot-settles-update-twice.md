# A reboot settled a slow register's update twice

ID: fixes10a-1

- **Found by:** a model tester of [clients9-2](slow-register-settles-zero.md).
- **Cause:** The estimate of the pending energy ended with the meter epoch, but the update arrived in the next one.
- **Fix:** The estimate lasts for as long as the register keeps its value.
- **Test:** `TestUpdateAfterARebootIsSettledOnce`.
- **Cost:** None beyond that fix.
