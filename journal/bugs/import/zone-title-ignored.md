# A title's time zone was ignored

ID: fixes10a-5

- **Found by:** a model tester, on real processes. It was a regression of the fix that takes no names for zones.
- **Symptom:** A schedule titled `Time zone: U.S. Central` or `All times listed are Pacific` was sold in New York time.
- **Cause:** Such a word counted as a zone only in a list of phrases.
- **Fix:** It is a zone again, except in a recognized name before any mention of the times. An export date hides only its
  own zone. A zone that may or may not be that of the rows, as in `Local time = UTC`, must match the flag.
- **Test:** `TestOtherZoneOrSeasonIsAppliedOrRefused` failed without the fix.
- **Rejected or left:** Exempting names anywhere ignored `Time zone: Pacific plant time`. An uncommon abbreviation without
  brackets or words such as `Times in`, as in `Schedule in HST`, was ignored until
  [a later fix](title-zone-misapplied.md).
- **Cost:** An ambiguous title, such as `Prices (GST)`, is refused again.
