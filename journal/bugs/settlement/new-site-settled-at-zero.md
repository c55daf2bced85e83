# A new site's first trade was settled at 0 Wh

ID: settle-17

- **Found:** A model tester connected a new site over a slow link. A review added that a blackout in a late backlog
  stayed in a complete trade.
- **Cause:** A site without stored readings counted as idle, and a complete line was never metered again.
- **Fix:** Only a site that never had a lease, or is retired, needs no readings. The time before the first reading is
  known once the first reading of its boot is stored, because backlogs go oldest first. A line whose interval has any
  gap is metered again after a backlog.
- **Tests:** `TestOnlyAnInactiveSiteNeedsNoReadings`, `TestBacklogOfAnInnerGapIsMeteredAgain`.
  `TestMeterFlagsEachEstimate` asserted the bug, and now asserts the opposite.
- **Rerun:** The reproduction `new-site-on-slow-link-never-settled` passes on real processes.
- **Cost:** None.
