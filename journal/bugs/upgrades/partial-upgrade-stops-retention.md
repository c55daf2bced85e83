# An upgraded voter applied no retention until every voter was upgraded

ID: ops3-7

- **Found:** A model tester upgraded one voter of three. The fix for short retentions caused it, before any release.
- **Cause:** Before cluster version 4 no leader reports the progress of settlement, and a voter without it kept
  everything.
- **Fix:** In version 3, a voter takes an interval to be stored 30 s after its end.
- **Tests:** `TestRetentionHoldFollowsSettlement`.
- **Cost:** Until the upgrade has ended, retention waits neither for a late settlement nor for a backlog, as in the
  earlier release.
