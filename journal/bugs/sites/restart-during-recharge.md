# A restart during a recharge missed its energy

ID: site-7

- **Found by:** a model tester, on real processes.
- **Symptom:** 26.5 s at 250 kW were missing with default settings.
- **Cause:** Without `runtime_directory` each boot started a meter epoch, and a recharge outlasts its controller by up
  to 5 minutes.
- **Fix:** The checkpoint defaults to `$RUNTIME_DIRECTORY` or `/dev/shm`. Using one from a recharge at any age
  [counted energy twice](../dispatch/spare-counts-recharge-twice.md), and was undone.
- **Test:** `TestCheckpointNeedsNoConfiguration`.
- **Rerun:** `restart-during-recharge-loses-energy` passes.
- **Rejected or left:** A reboot of the host, or a downtime of over 30 s, still starts an epoch: nothing
  then shows that no other controller has counted that energy. A signature in the timer would not either, because a
  spare without contact counts a running recharge without a write (reasoned only). The center could subtract other
  epochs' ranges from the downtime's, which needs a new telemetry format and is untried.
- **Cost:** One small file on tmpfs.
