# A blackout in a restart or a pause that interrupts a discharge is sold (open)

ID: final21-3

- **Found by:** a model tester, on real processes.
- **Symptom:** A controller that discharged 200 kW was down for 25 s. All 1,000 Wh of a blackout in that time were sold. At an idle
  site, the same blackout is not sold.
- **Cause:** `addDowntimeEnergy` and `addSample` add the last power to `explainedDischarge` for the whole gap, although a discharge
  ends after `CommandTimeout`.
- **Attempt:** None.
- **Test:** `TestKnownIssueBlackoutWithinARestartAfterASaleIsNotFlagged`.
