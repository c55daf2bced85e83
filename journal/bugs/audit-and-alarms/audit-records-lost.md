# Audit records were dropped behind a slow log, or lost in a crash

ID: a-m-17

- **Found:** The documents admitted it. A model tester [reproduced the first part](audit-records-dropped.md).
- **Cause:** The outbox dropped its oldest changes, and the records of requests outside the log were in memory for up to
  0.5 s.
- **Fix:** The outbox drops nothing from cluster version 4. A request outside the log waits for its
  record, unless it fails with a server error. Refusals did not wait at first, for fear of their writes. The limit of one
  record a second for each token bounds those, and a node runs one such write at a time.
- **Tests:** `TestAuditOutboxDropsNothingFromVersion4`, `TestLargeChangeWaitsForTheAuditLog`,
  `TestRequestOutsideTheLogIsAuditedBeforeItsAnswer`, `TestRefusedRequestIsAuditedBeforeItsAnswer`.
  On real processes, with all voters killed after each of three refusals, no record was left before, and three after.
- **Open:** A crash can lose the record of a request that failed as `no_quorum`, `overloaded`, `timeout` or `internal`. A node
  without a quorum cannot save one, and a wait would delay the client's failover in every election.
  `TestKnownIssueCrashLosesTheAuditRecordOfARequestWithoutAQuorum` is expected to fail.
- **Cost:** An invalid or unauthorized change is answered after one write of the telemetry log, or after 180 ms.
  That limit was 2 s at first. A model tester showed that in an election the client then also asked another node, which gave two
  records and an unknown outcome. `TestRefusalWaitsForItsRecordForLessThanTheClientsHedgeDelay` guards it. A crash can still
  lose a refusal's record that takes longer.
