# The offset of an export date shifted a sale

ID: fixes11-7

- **Found by:** a model tester, on real processes. It was a regression against 3c86fe0.
- **Symptom:** `Export time: 2027-01-08 UTC+01:00` above rows in New York time sold 10:00 at 04:00.
- **Cause:** `creationTimePattern` removed the title up to `UTC`, and `findZones` applied the remaining `+01:00`.
- **Fix:** The zone of a date includes its offset, so both are removed. If that offset may also describe the rows, as in
  `Generation date 2027-01-08 (UTC+01:00)`, the file is refused.
- **Test:** `TestOffsetOfAnExportDateDoesNotShiftTheRows` failed without the fix.
- **Cost:** Such an ambiguous title is refused even if the location has that offset. An offset in the heading of the times
  resolves it.
