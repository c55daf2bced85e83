# A restart after an order lost what a slow register had yet to show

ID: clients3-3

- **Found by:** a model tester, on real processes, in a review of earlier fixes.
- **Symptom:** 0 of 3,123 Wh.
- **Cause:** The next boot estimated that energy from the last power, which was zero.
- **Fix:** The checkpoint holds each register's unregistered energy and fall.
- **Test:** `TestRestartKeepsWhatASlowRegisterHasYetToShow`, `TestCheckpointKeepsTheBalancesIfItHasAny`.
- **Rerun:** `restart-after-order-loses-slow-register` passes.
- **Cost:** 48 bytes after the reading in the checkpoint. One without them still opens.
