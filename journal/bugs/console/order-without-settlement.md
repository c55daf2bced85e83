# An order that never ran led to errors

ID: console-11

- **Found by:** a model tester, in Chromium on the demo.
- **Symptom:** Two errors, and three tables at "Loading…".
- **Cause:** Every order linked to its settlement, and a table could not tell a failed read from a pending one.
- **Fix:** Only an order that has run has the link; its row has all its details. Every table shows Unknown after a
  failed read.
- **Test:** `TestOrderThatNeverRanHasNoSettlementLink`, `TestFailedReadShowsItsCauseAndDoesNotKeepLoading`.
- **Cost:** None.
