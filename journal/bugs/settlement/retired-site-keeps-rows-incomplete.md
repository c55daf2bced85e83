# A retired site kept later trades incomplete

ID: settle-9

- **Found:** A model tester retired a site and placed an order in the same interval.
- **Cause:** A retired site was excused only from the next interval on, and its earnings had to cover the whole month.
- **Fix:** It is excused from its last reading on, in trades and in the closing.
- **Tests:** `TestOnlyAnInactiveSiteNeedsNoReadings`, `TestGapsThatKeepAMonthFromClosing`.
- **Rerun:** The reproduction `retired-site-keeps-trade-incomplete` passes on real processes.
- **Cost:** None.
