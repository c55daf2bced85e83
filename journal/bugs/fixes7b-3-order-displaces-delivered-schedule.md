# An order in repeated time took the energy of a delivered schedule

- **Found by:** a model tester.
- **Symptom:** After a step back, a `complete` schedule of 1,499 Wh became 0 Wh metered and 1,500 Wh displaced.
- **Cause:** Attribution let trades of different passes displace each other.
- **Fix:** A period in which a stored line applied is never displaced later.
- **Test:** `TestOrderInRepeatedTimeDisplacesNoStoredSchedule`.
- **Cost:** None.
- **Open:** A schedule that is not stored before the step is still displaced
  (`TestKnownIssueOrderInRepeatedTimeDisplacesAnUnstoredSchedule`). A pass counts only the steps of its own trade, so a
  fix needs a common count in every span, in the state and in both encodings of a line. That was not built.
