# `replica_down` named a voter that had returned

ID: console-23

- **Found:** A model tester restarted a killed leader, and killed the next one.
- **Cause:** While an alarm's replacement waited for its delay of 15 s, the recovery of the first voter was not tracked.
- **Fix:** Both are tracked at once, so a voter leaves the alarm 10 s after a leader sees it answer. `order_missed` had
  the same fault with regions.
- **Tests:** `TestRecoveredVoterLeavesItsAlarmWhileAnotherWaitsForItsDelay`.
- **Cost:** None. As for every alarm, nothing changes without a leader, and a new leader starts the 10 s anew.
