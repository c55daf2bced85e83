# A title that only mentioned UTC made the times UTC

ID: clients9

- **Found by:** a model tester, once. It was a regression of the fix that applies a title's offset.
- **Symptom:** `Export time: 2026-08-01 UTC` and `All times are local (UTC offset varies)` shifted a load, with a note.
- **Cause:** Only a time of day or a negation kept a title's zone from applying.
- **Fix:** So do a date of creation, and a preceding statement that the times are local.
- **Test:** `TestFileThatNamesNoOtherZoneKeepsItsLocalTimes` failed without the fix.
- **Cost:** None measured.
