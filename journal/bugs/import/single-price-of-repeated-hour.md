# A single price of a repeated hour went into its first occurrence

ID: clients17-lead

- **Found by:** A model tester, with generated price files. It repeated with `zephra prices set`.
- **Symptom:** A file with one row for 01:00 on the day of the clock change priced the first 01:00, whichever it meant.
  With interval ends, a missing row also moved the next price.
- **Cause:** `assembleSeries` gave each row its earliest free start, without checking that the others were filled.
- **Fix:** A price whose row could also have a start that no row fills is omitted, with a note. A refusal would have cost
  the day's other prices. Loads are unchanged: both hours have the same local time, and the gap is interpolated.
- **Test:** `TestPriceOfAnAmbiguousRepeatedHourIsAGap` failed without the fix.
- **Cost:** Such a file has a gap of two hours instead of one, or of three with interval ends.
