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
- **Cost:** With a short retention, an absent site can raise disk use to that of the default.
- **Failed attempt:** An incomplete line was metered again although readings had expired. In
  `TestExpiredReadingsDoNotChangeStoredLines`, its 3,600 Wh became 0 Wh. A line holds sums by region, so the late site's
  earlier estimate cannot be replaced alone once the other sites' readings are gone.

## After both 7 days and the retention

- **Fix:** With the lines of an incomplete interval, the leader stores the sums of the sites whose readings are final, by segment
  and zone, and a list of the others. Once readings have expired, only those others are read, and the sums are stored again.
  The leader polls only the last 8 days, and now also examines the older intervals of a site that returns in those.
  The record is one that aedc7887 takes for an unused continuation of a line.
- **Tests:** `TestBacklogAfterTheRetentionIsSettled` was the expected failure. `TestBacklogAfterTheRetentionGivesTheSameEnergy`
  settles random histories on the real store, with and without the expiry. It passed with `-settlement-seeds 1000`, of which
  it skips the quarter with a clock step. Case: `tests/cases/backlog-after-the-retention-hold`.
- **Rerun:** That case settles 1,999 of 2,000 Wh as `estimated`. At `8c6a65f9` it kept 1,409 Wh as `incomplete`.
- **What the first version got wrong:**
  - A site trades mostly in the interval of its cut, and its own readings from before the cut expire too. So the list also
    has its register at each boundary. Those values counted from a base that a checkpoint changed, which was 12 kWh off in seed 146.
    They now count from the interval's start.
  - A register that is refreshed every 10 minutes shows energy from before the cut. Seed 220 was `complete` at -1,015 to -789 Wh,
    for a true 922 Wh. The range is now the rated power if the site's readings of the preceding 15 minutes have expired.
    Retention held only 5 minutes before an awaited interval, which by reading has the same effect, and now holds 15.
- **Not built:** The 5-minute totals cannot divide an interval between trades. Holding the hours of each cut keeps the whole
  fleet's readings for every site that never returns.
- **Cost:** One more write to the telemetry log for each metering of an incomplete interval. It was not timed.
- **Left:** The stored lines stay as they are if an earlier release stored them last, or if the late sites' values exceed 100,000
  in that interval, as for 3,300 sites that are cut off together during a signal and all stay away for 7 days.
