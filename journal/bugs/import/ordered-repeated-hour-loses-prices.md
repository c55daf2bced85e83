# Prices with one possible time were omitted at a clock change

ID: fixes20b-3

- **Found by:** a model tester.
- **Symptom:** Rows 01:00, 01:15, 01:30, 01:45, 01:00, 01:45 lost 01:15 and 01:30, with a note.
- **Cause:** 6149bc43 omitted a row with any free second start, and ignored the order of the rows.
- **Fix:** In a file that is in order of time, a second start counts only if it precedes the next row that is kept.
- **Test:** `TestOrderOfRowsResolvesARepeatedHour` failed without the fix. That part of the tester's case passes.
- **Left:** A file of interval ends that stops just before a clock change at midnight still loses its last row, with a note
  (`TestKnownIssueLastPriceBeforeAClockChangeAtMidnightIsOmitted`). No later row fixes its time, and no fix was tried.
