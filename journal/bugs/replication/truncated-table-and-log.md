# A voter with a truncated table and write-ahead log never started

ID: members-9

- **Found by** a model tester.
- **Cause.** Pebble's size mismatch has no type. It counted as corruption only if the store opened without that check,
  which the second damaged file prevented.
- **Fix.** It also counts if that attempt reports corruption.
- **Test.** `TestOpenReportsTruncatedTableBesideTruncatedLogAsCorrupt`. The reproduction passes.
- **Cost.** None.
