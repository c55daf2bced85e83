# An unrelated UTC column replaced the start of a schedule or price

ID: clients17-4

- **Found by:** A model tester, on real processes.
- **Symptom:** `Delivery start,Trade time (UTC),MW` was sold at the times of the trade.
- **Cause:** `findTimeColumns` prefers UTC, and assumed that all timestamps of a row are the same instant.
- **Fix:** `checkTimeColumn` refuses a detected column that is not named as a start if another one is better named, or if a
  local start is another instant. It applies to loads too, and only adds refusals.
- **Test:** `TestUnrelatedTimestampColumnIsRefused` failed without the fix. The tester's script passes with it.
- **Cost:** Such a file needs the flag for its time column. A schedule needs the other column removed.
- **Left:** A UTC column that is itself named as a start still wins, and so does `Timestamp (UTC)` if no time zone is set.
  `TestKnownIssueUnrelatedStartInUTCReplacesALocalStart` shows the former. Markets' files have both starts, with the local
  one in a zone that may differ from the flag, so comparing them would refuse valid files. That was not tried.
