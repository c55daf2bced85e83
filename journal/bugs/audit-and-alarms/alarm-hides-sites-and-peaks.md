# An alarm hid a further site beyond the first 20, and its history missed a short peak

ID: a-m-33

- **Found:** The journal admitted both.
- **Cause:** A scope held only 20 site IDs and a count. The leader saves one message for each 5 s.
- **Fix:** A scope has a bit for each site. The highest deficit of the reserve is kept until it is saved.
- **Fixed later:** [A brief message of another alarm](brief-message-missing-from-history.md).
- **Tests:** `TestOtherSiteBeyondTheListedOnesRaisesANewAlarmFromVersion4`,
  `TestDeficitBetweenTwoEvaluationsIsInTheHistory`.
- **Cost:** One bit for each site in an alarm's log entry.
