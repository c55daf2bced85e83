# After a closing, a new time zone moved the ratchet by a month

ID: clients9-1

- **Found by:** a model tester. It was a regression against 3c86fe0.
- **Symptom:** February's bill was 76 in place of about 11,429.
- **Cause:** The month starts where the closed one ended, here in the last hours of the local January. Those hours were
  billed as a month of their own, which aged every earlier peak. The carryover included them too.
- **Fix:** A report bills all of its time as one month, and the carryover ends at its start.
- **Test:** `TestNewTimeZoneAfterAClosingKeepsTheAgeOfAPeak`.
- **Rerun:** 11,597, which includes the additional hours. The control passes.
- **Cost:** None.
