# An order in repeated time took the energy of a delivered schedule

ID: fixes7b-3

- **Found by:** a model tester.
- **Symptom:** After a step back, a `complete` schedule of 1,499 Wh became 0 Wh metered and 1,500 Wh displaced.
- **Cause:** Attribution let trades of different passes displace each other.
- **Fix:** A period in which a stored line applied is never displaced later.
- **Test:** `TestOrderInRepeatedTimeDisplacesNoStoredSchedule`.
- **Before the line is stored:** From cluster version 4, the state keeps the time and the newest trade IDs of the newest
  step back. A later run of an order or a call displaces nothing before that time
  (`TestOrderInRepeatedTimeDisplacesNoUnstoredSchedule`).
- **Cost:** One field in the state. A second step back before the line is stored replaces the record of the first.
