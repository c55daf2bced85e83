# An offset in a heading shifted the times by 30 or 60 minutes

ID: clients9-5

- **Found by:** a model tester, on real processes. It was a regression of the fix that applies such offsets.
- **Symptom:** `Start (UTC+10/UTC+11)`, `Start (UTC+5.5)`, `Eastern Time (GMT-05:00)` in July, and an offset of `-240`.
- **Cause:** The first thing that looked like an offset was applied, whatever stood beside it.
- **Fix:** Fractions of an hour are read. Two offsets, or minutes, name a local zone, which must match the flag. A
  zone's name with its offset of another season is refused in a heading or a cell, as in a title.
- **Test:** `TestFileThatNamesNoOtherZoneKeepsItsLocalTimes` and `TestOtherZoneOrSeasonIsAppliedOrRefused` failed
  without the fix.
- **Rejected or left:** Applying minutes would guess, because `-300` can also be -3:00.
- **Cost:** Such a file needs the time zone's flag.
