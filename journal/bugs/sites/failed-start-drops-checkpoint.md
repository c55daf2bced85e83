# A failed start deleted the meter checkpoint

ID: site-8

- **Found by:** a model tester, on real processes.
- **Symptom:** 1,068 of 2,599 Wh.
- **Cause:** Loading removed the file before the inverter was opened.
- **Fix:** The file stays open and is overwritten in place. A boot without a valid reading has counted nothing, so it
  leaves the checkpoint.
- **Test:** `TestCheckpointIsUsedOnlyIfCompleteAndRecent`.
- **Rerun:** `failed-start-drops-meter-checkpoint` passes.
- **Cost:** None.
