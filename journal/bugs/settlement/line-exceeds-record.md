# A line larger than one record stopped settlement

ID: settle-1

- **Found:** A model tester ran a signal beside 4 orders a second. No interval was stored, and the month could not
  close.
- **Cause:** A line held all spans of its interval in one record of at most 64 KiB, and `RecordIntervals` returned at
  the first failure.
- **Fix:** A large line keeps its spans in continuation records, which are saved before its head. A failed interval no
  longer stops older ones. Metering indexes lines by segment, so its time is not quadratic in the trades.
- **Tests:** `TestLinesBeyondOneRecordAreStored`, `TestFailedIntervalDoesNotBlockOlderOnes`.
- **Rerun:** The reproduction `signal-beside-frequent-orders-blocks-settlement` passes on real processes.
- **Cost:** A new record layout, only for lines that could not be stored before.
