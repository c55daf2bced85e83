# Earnings sold a blackout's energy from a time without readings

- **Found by:** a model developer, in a test of [a takeover](takeover-misses-or-repeats-energy.md).
- **Symptom:** On real processes, a controller that was paused in a blackout sold 2,284 Wh, and exported nothing.
- **Cause:** Unless all readings of an interval were islanded, the island's energy was the sum of its power samples.
- **Fix:** In an interval with an island, all discharge that the other power samples do not explain, within 10%, is the
  island's. So is the discharge of a gap between two intervals with an island.
- **Test:** `TestBlackoutWithoutReadingsIsNotSold`.
- **Rerun:** The same pause sells 0 Wh, with the fix of the takeover.
- **Cost:** Until a backlog arrives, a sale in its gap can count for such an island.
- **Fixed later:** [A gap with an island on one side](modbus-cut-sells-blackout.md), also at the start of a month.
- **Open:** A gap across the start of a month is still sold if the blackout ends in it, or if it lasts over 15 minutes,
  because each month reads only its own intervals (`TestKnownIssueBlackoutThatEndsInAGapAcrossTheStartOfAMonthIsSold`).
- **Failed attempt:** Reading 15 minutes beyond a month passed that test, but
  [lost the update of a slow register](slow-register-earns-nothing.md). Reading them only for islands was not tried.
