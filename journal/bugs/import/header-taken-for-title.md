# A header above a row of units was taken for a title

ID: fixes14b-1

- **Found by:** A model tester, on real processes. A regression of aff3f087.
- **Symptom:** `TS_UTC,Power,Comment` above `datetime,MW,` was sold five hours late.
- **Cause:** A wider row lost to any later row with a word for times above the timestamps.
- **Fix:** The wider row is a title only if it has a number, a date or a time of day. Otherwise the file is refused.
- **Test:** `TestWideRowOfNamesAboveATimeHeadingIsRefused` failed without the fix. The tester's script passes with it.
- **Cost:** A title of names alone that is wider than the header, such as `Site,North,Meter,Main`, must be removed.
