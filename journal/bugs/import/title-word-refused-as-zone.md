# Ordinary words were refused as another time zone

ID: clients9-6

- **Found by:** a model tester, on real processes. It was a regression of the check of zone names.
- **Symptom:** `Central Maine Power time-of-use interval data`, `Meter 12 (EAST)`, and `Time (SGT)` with Asia/Singapore.
- **Cause:** The words counted anywhere in a title, and the time zone database has no abbreviation for many zones.
- **Fix:** In a title, such a word counts only beside a word for time. Common words that end in `ST` are no zones. A table
  has the offsets of common abbreviations that the database lacks.
- **Test:** `TestFileThatNamesNoOtherZoneKeepsItsLocalTimes` failed without the fix.
- **Rejected or left:** An abbreviation outside that table is still refused by name.
- **Cost:** None measured.
