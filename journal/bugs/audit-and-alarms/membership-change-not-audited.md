# A saved change of membership had no audit record after a crash

ID: ops9-2

- **Found by:** a model tester, who killed the voters while `cluster replace` waited for its commit.
- **Cause:** A membership entry bypasses the audit outbox, and its record was written after the answer.
- **Fix:** The leader stores the record with the outcome `unknown` before it proposes the change, and replaces it after
  the commit. After a crash between the two, that outcome stays.
- **Test:** `TestMembershipChangeIsAuditedOnceBeforeItsProposal`.
- **Cost:** One more write. If that takes over 2 s, the change goes ahead and is recorded afterwards, because it may be
  what repairs the telemetry log.
