# A row that the earlier release stored as `incomplete` never cleared

ID: ops3-8

- **Found:** A model tester upgraded, and then retired the site that the row lacked.
- **Cause:** The leader polls the site that a line names as awaited, and old lines name none.
- **Fix:** New lines say when none of their missing sites is awaited. Any other incomplete line without one is metered
  once more: by the leader if it is under 8 days old, and otherwise when its month is closed.
- **Tests:** `TestIncompleteLinesOfAnEarlierReleaseAreMeteredAgain`.
- **Cost:** A new field of the line. A row whose readings have expired stays `incomplete`.
