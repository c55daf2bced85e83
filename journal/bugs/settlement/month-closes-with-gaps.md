# A month closed without a price, or with readings outstanding

ID: settle-13

- **Found:** A model tester closed a month whose earnings lacked a price. A review added that up to 1% of a site's
  readings could still be on their way.
- **Cause:** The closing checked prices only for trades, and readings only by their count.
- **Fix:** It also refuses unpriced energy that the market would settle, a site that has not reported since the month
  ended, and a backlog of the month.
- **Tests:** `TestGapsThatKeepAMonthFromClosing`, `TestExtentShowsAnOutstandingBacklog`.
- **Rerun:** The reproduction `month-closes-without-earnings-price` passes on real processes.
- **Cost:** A site that is away at the month's end delays the closing, or needs `--allow-incomplete`.
