# Audit records were dropped behind a slow log, or lost in a crash

- **Found:** The documents admitted it. A model tester [reproduced the first part](members-1-audit-records-dropped.md).
- **Cause:** The outbox dropped its oldest changes, and the records of requests outside the log were in memory for up to
  0.5 s.
- **Fix:** The outbox drops nothing from cluster version 4. A successful request outside the log waits up to 2 s for its
  record.
- **Tests:** `TestAuditOutboxDropsNothingFromVersion4`, `TestLargeChangeWaitsForTheAuditLog`,
  `TestRequestOutsideTheLogIsAuditedBeforeItsAnswer`. `TestKnownIssueCrashLosesTheAuditRecordOfARefusedRequest` is
  expected to fail.
- **Cost:** A crash can still lose the newest records of requests that were refused before the log. Waiting for those
  would let an unauthorized client hold connections and writes.
