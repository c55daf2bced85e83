# A later site blocked the closing of a month

ID: settle-15

- **Found:** A model tester added a site after the month had ended.
- **Cause:** Every site had to cover the fleet's period.
- **Fix:** The closing counts a site from its first reading, and a retired one until its last.
- **Tests:** `TestGapsThatKeepAMonthFromClosing`.
- **Rerun:** The reproduction `later-site-blocks-closing` passes on real processes.
- **Cost:** None. The row of a partial month is still marked `incomplete`, because its charges are prorated.
