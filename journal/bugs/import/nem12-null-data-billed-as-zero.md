# Missing imports of a NEM12 file were billed as 0 kW

ID: clients17-8

- **Found by:** A model tester, with `zephra bill`.
- **Symptom:** A day with the quality `N`, or with only an export record, gave 480 kWh for 720, without a note.
- **Cause:** `readNEM12` ignored quality flags and records 400, and summed whichever channels had the day.
- **Fix:** Null imports are gaps. So is a day without an import record, or one that an import channel skips.
  Null exports count as zero, like days before the export channel begins, with a note.
- **Test:** `TestMissingImportsOfNEM12AreGaps` failed without the fix. The tester's script passes with it.
- **Cost:** Such a gap of over 24 hours is refused, like any other. So is a file with only export channels.
