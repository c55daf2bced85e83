# Settlement fell behind at 250,000 sites, and reports timed out

- **Found:** An independent tester (a model) ran 250,000 real sites with an order a second. `settlement_failing` lasted
  22 minutes, and a report of a schedule timed out 4 times of 4, up to 26 minutes after its end.
- **Cause:** A large fleet always has an inexact site. Each reading that arrived for an interval or its neighbors, and the
  end of the next interval, therefore made the leader read all sites again. A report did the same within its 10 s. On an
  overloaded node, a metering whose context had ended still paused once for each 64 sites, which takes 390 s.
- **Fix:** The leader keeps the sums of an interval's exact sites, and reads only the others again. A report stops metering
  3 s before its deadline. See [settlement-at-scale](../../settlement-at-scale.md).
- **Tests:** `TestBacklogMetersOnlyTheInexactSitesAgain`, `TestRepeatedMeteringEqualsAFirstOne`,
  `TestReportAnswersBeforeItsDeadlineIfMeteringTakesLonger`.
- **Cost:** Up to 16 MiB on the leader. A report whose metering took 7 to 10 s now has `incomplete` rows.
