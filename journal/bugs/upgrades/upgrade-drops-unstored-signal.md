# An upgrade lost a signal that waited to be stored

ID: ops6-7

- **Found by:** a model tester.
- **Symptom:** A signal ran beside bursts of orders during an upgrade of 50 minutes. Of the first burst's 9,217 Wh,
  only 3,552 Wh were settled, although the documents allowed a day.
- **Cause:** A line that exceeds one record waited for cluster version 4. Until then the state keeps only 8,640 spans,
  which last a day only without other trades.
- **Fix:** Such a line is stored at once, with its spans as varints in a field that 3c86fe0 ignores.
- **Rejected:** Refusing signals while one waits would stop regulation until the end of the upgrade.
- **Tests:** `TestLinesBeyondOneRecordAreStored`, `TestLargestLinesOfAnUpgradeFitInOneRecord`.
- **Cost:** Another encoding of a line. A leader of 3c86fe0 divides such a line among sites, or meters it again, by 60
  means.
