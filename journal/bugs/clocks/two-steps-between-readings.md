# Two steps of power between two readings shift energy between trades

ID: n-z-26

- **Found:** The journal admitted it, and that rows by site become estimates once the readings have expired.
- **Cause:** Readings are 2 s apart, and their two powers and one register difference determine only one step.
- **Not fixed:** The stored data cannot resolve it. A fix needs a reading at each change of setpoint, which breaks the
  fixed period on which leases count readings. That was not attempted. The sum of the trades is exact. A run has the
  same readings wherever it lies between two of them, so no rule on the stored readings can be right for every position.
- **Failed attempt:** An update between two idle readings [counted as uncertain](../sites/stale-power-and-register.md).
  On real processes, orders of 39 Wh in 0.7 s were then `estimated`, but still settled at 13 or 14 Wh. `zephra verify` takes
  an `estimated` row for a violation if no site stopped, so that was not kept.
- **Failed attempt for the rows by site:** A row with expired readings took the status of its trade. That passed the known
  issue's test, but the totals gave a run of 30 s only 300 of its 3,000 Wh, which would then be `complete`. Totals of
  5 minutes cannot locate energy within them. Storing each site's part of each trade was not tried.
- **Tests:** `TestKnownIssueTwoStepsBetweenReadingsShiftEnergy` and
  `TestKnownIssueRowsBySiteAreEstimatesAfterTheRetention` are expected to fail.
