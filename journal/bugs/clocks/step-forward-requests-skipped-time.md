# A step forward billed a running order for the skipped time

ID: ops6-6

- **Found by:** a model tester.
- **Symptom:** An order that ran for 26 s across a step of 1 h requested 181,286 Wh instead of 1,286 Wh.
- **Cause:** Only a step back split the runs of an order.
- **Fix:** From cluster version 4, every accepted step does. The leader stores no skipped interval before the entry that
  splits the runs, which calls needed too.
- **Tests:** `TestOrderRequestsNothingInSkippedTime`, `TestSkippedTimeIsRecordedOnceAnEntryIncludesTheStep`.
- **Cost:** A field in each order. The 2 s of energy between the readings around the step lie mostly in the skipped
  time, so the row is `estimated`, with that uncertainty.
