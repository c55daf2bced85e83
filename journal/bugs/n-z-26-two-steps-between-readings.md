# Two steps of power between two readings shift energy between trades

- **Found:** The journal admitted it, and that rows by site become estimates once the readings have expired.
- **Cause:** Readings are 2 s apart, and their two powers and one register difference determine only one step.
- **Not fixed:** The stored data cannot resolve it. A fix needs a reading at each change of setpoint, which breaks the
  fixed period on which leases count readings. That was not attempted. The sum of the trades is exact.
- **Tests:** `TestKnownIssueTwoStepsBetweenReadingsShiftEnergy` and
  `TestKnownIssueRowsBySiteAreEstimatesAfterTheRetention` are expected to fail.
