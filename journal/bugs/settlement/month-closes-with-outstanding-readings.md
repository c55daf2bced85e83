# A month closed while readings were on their way

- **Found:** A review found it in the code. It was not run on real processes.
- **Cause:** The closing compared only the count of a site's readings with 99% of the month, which leaves 7 hours.
- **Fix:** It also refuses a site that has not reported since the month ended, or whose backlog covers a part of it.
- **Tests:** `TestGapsThatKeepAMonthFromClosing`, `TestExtentShowsAnOutstandingBacklog`.
- **Cost:** A site that is away at the month's end delays the closing, or needs `--allow-incomplete`.
