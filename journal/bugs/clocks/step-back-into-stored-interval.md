# After a step back into a stored interval, a running order lost its energy

ID: ops6-1

- **Found by:** a model tester.
- **Symptom:** An order of 4,000 Wh was settled with 1,600 Wh, as `complete`.
- **Cause:** A trade that had a stored line in an interval got no further span there. A repeated time was also requested
  once but metered twice, so nothing showed that a line lacked a pass.
- **Fix:** Each run of an order, a call or a signal has a pass number, and a line stores its highest. A later pass is
  added to the line, which is metered again. The powers of a repeated time add up, so two older tests now expect that.
  The leader examines all intervals after a step, and stores none with inputs from before its end.
- **Rejected:** Comparing a line's spans with the state's, which may have dropped a signal's first pass.
- **Tests:** `TestOrderIsSettledInBothPassesOfAStoredInterval`, `TestNoIntervalIsStoredWithInputsFromBeforeItsEnd`,
  `TestCallIsSettledInBothPassesOfAStoredInterval`, `TestFailedSaveOfAPassLeavesTheStoredLineWhole`.
- **Cost:** Counters in the state, and a field in such a line. Steps from before cluster version 4 were not counted
  [until later](../upgrades/step-back-during-upgrade.md).
