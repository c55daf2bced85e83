# Monthly prices with US dates were saved as days of January

ID: clients17-6

- **Found by:** A model tester, on real processes.
- **Symptom:** Rows from `01/01/2027` to `02/01/2027` and so on became one day each.
- **Cause:** `parseSamples` took the date order with the shorter period. It also took the month first if only the ends differed.
- **Fix:** Rows that last a day or more in both orders are ambiguous, and so are rows that differ only in their ends.
- **Test:** `TestStatedEndsThatFitBothDateOrdersAreRefused` failed without the fix. The tester's script passes with it.
- **Cost:** Such a file needs the flag for its date order, unless it has a market's layout.
