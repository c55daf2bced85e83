# Restarts overflowed a nearly empty spool

ID: connect-20

- **Found by:** a model tester, on real processes.
- **Symptom:** 4,740 restarts deleted the oldest readings at 1.6% of the capacity.
- **Cause:** The capacity counted files, and each boot starts one.
- **Fix:** It counts unconfirmed readings.
- **Test:** `TestRestartsUseNoCapacity`.
- **Rerun:** `restarts-overflow-spool` passes.
- **Cost:** A crash loop of a week without contact can leave 302,400 small files.
