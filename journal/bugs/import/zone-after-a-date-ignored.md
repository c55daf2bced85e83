# A zone that a title states after a date was ignored

ID: fixes13b-2

- **Found by:** a model tester, on real processes. Partly a regression of [an earlier fix](title-zone-misapplied.md).
- **Symptom:** `Published 8 Jan 2027, UTC time zone`, `Schedule for 2027-01-11 10:00 UTC` and the row
  `Created,2027-01-08,Time zone,UTC` moved a sale by 5 hours.
- **Cause:** `removeEventTimes` removed each zone after a date or a time of day, unless the text around it was on a list. A
  title with more cells than the header became the header, and its empty column `Time zone` turned off all titles.
- **Fix:** A zone is ignored only if it is certainly an event's, or the title states another. Any other must match the flag.
  A wider title loses to a row that names the column of the times. Above a second header row, every zone must match the flag.
- **Test:** `TestZoneInATitleIsAppliedIgnoredOrRefused` failed without the fix.
- **Cost:** A title such as `2027-01-08 14:00 UTC`, which names no event, is refused if the flag names another zone.
