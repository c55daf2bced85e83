# The zone in a title was applied or ignored wrongly

ID: clients12-2

- **Found by:** a model tester, on real processes. Applying the zone of an export date was a regression against 3c86fe0.
- **Symptom:** `Exported on 2027-01-08 (UTC)` moved a sale by 5 hours. `Schedule - UTC`, `UTC offset: +01:00` and
  `Schedule in HST` were ignored without a note.
- **Cause:** A title had two outcomes, applied or ignored, so each title that the patterns missed was a wrong answer.
- **Fix:** `readCaptionZone` removes the time of an event, and applies an offset only from a title about the rows that has no
  other date or subject. Every other offset, and every text that a title calls a time zone, must match the location.
- **Test:** `TestZoneInATitleIsAppliedIgnoredOrRefused` failed without the fix.
- **Rejected or left:** Earlier fixes added patterns for their examples. A zone that a title names neither by a known name nor as a
  time zone, as in `Schedule Moscow`, cannot be told from a location.
  `TestKnownIssueZoneNamedOnlyByItsCityIsIgnored` shows it.
- **Cost:** `Schedule 2027-07-15 (UTC)`, which was applied, and `Desk open 08:00 - 18:00 CET`, which was ignored, are refused
  if the flag names another zone.
