# With slow telemetry syncs, a membership change had two audit records

ID: fixes10b-4

- **Found by:** a model tester of the recovery and audit fixes.
- **Cause:** The first write timed out but committed, and the outcome was then recorded under a new key.
- **Fix:** The outcome is queued under the first key.
- **Test:** `TestMembershipChangeIsAuditedOnceIfItsWritesTimeOut`.
- **Cost:** None.
