# A browser test missed the loading state of the standby report

ID: console-29

- **Found by:** a CI run under load.
- **Symptom:** `TestStandbyReportSeparatesADeficitFromOtherIntervals` timed out while it waited for "Loading…".
- **Cause:** The test is wrong. The page shows that text only until the request fails for lack of a quorum, and the test
  first looked after that.
- **Fix:** The test suspends the request in the browser until it has seen the text. Its assertions are unchanged.
