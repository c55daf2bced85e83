# The Earnings page froze at a site without readings

ID: console-1

- **Found by:** a model tester, in Chromium on the demo.
- **Symptom:** "Loading…" for good, or totals that were 107 s old under an age of 34 s.
- **Cause:** The page formatted the API's null as a number. Any exception in a render left the previous content, with
  its ages.
- **Fix:** Unknown amounts are shown as Unknown, and the types say that they can be null. After an exception the page is
  hidden behind a banner until a render succeeds.
- **Test:** `TestEarningsShowRevenueAndAMonthWithoutReadings`, `TestPageThatCannotBeRenderedShowsNoOldReading`.
- **Cost:** None.
