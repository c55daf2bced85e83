# A backlog after the retention was never settled

ID: settle-14

- **Found:** A model tester cut a site off for longer than a short retention.
- **Cause:** Metering an interval again needs the readings of all sites.
- **Fix:** Retention keeps the intervals that await a backlog, for up to 7 days. A stored line is kept if any reading
  has expired, so estimates never replace it. Storing each late site's partial energy was considered and dropped: it
  needs a value for each site and segment.
- **Tests:** `TestRetentionWaitsForSettlement`, `TestRetentionHoldFollowsSettlement`,
  `TestExpiredReadingsDoNotChangeStoredLines`.
- **Rerun:** The reproduction `backlog-after-retention-never-settled` passes on real processes.
- **Cost:** With a short retention, an absent site can raise disk use to that of the default. A backlog after both 7
  days and the retention leaves its rows `incomplete`, which `TestKnownIssueBacklogAfterTheRetentionIsNotSettled` shows.
- **Failed attempt:** An incomplete line was metered again although readings had expired. In
  `TestExpiredReadingsDoNotChangeStoredLines`, its 3,600 Wh became 0 Wh. A line holds sums by region, so the late site's
  earlier estimate cannot be replaced alone once the other sites' readings are gone.
