# Saved changes lost their audit records (also a-m 17)

ID: members-1

- **Found:** A model tester set 4,000 reserves 400 times. Over half of the changes had no record.
- **Cause:** The outbox dropped its oldest changes above 32 MiB, and drained more slowly than the API filled it.
- **Fix:** From cluster version 4 it drops nothing. The leader delays a change of over 4 KiB while 4 MiB wait, and any
  change while 50,000 do, and refuses it as `overloaded` after 3 s. Calls, raises, cancellations and credentials have
  four times that room. A successful request outside the log, such as a replica change, waits up to 2 s for its record.
- **Tests:** `TestAuditOutboxDropsNothingFromVersion4`, `TestLargeChangeWaitsForTheAuditLog`.
- **Rerun:** The reproduction `audit-records-dropped-without-fault` passes on real processes.
- **Cost:** Bulk changes run at the speed of the audit log. A crash can still lose the newest records of requests that
  were refused before the log.
