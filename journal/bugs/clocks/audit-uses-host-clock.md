# Audit records of backups and refusals had the host's time

- **Found by:** a model tester, by reading. On real processes with offset clocks, a backup's record was 67 minutes early.
- **Cause:** Requests that the control log does not decide were dated with `time.Now`.
- **Fix:** They are dated in calendar time, like all other records.
- **Test:** `TestRequestOutsideTheLogIsAuditedInCalendarTime`.
- **Cost:** None.
