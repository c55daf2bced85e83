# Earnings sell a blackout's supply if a slow register shows it in the next interval

- **Status:** Open.
- **Found by:** a model tester.
- **Symptom:** With updates every 60 s, `sold_wh` is 1,945 and `complete`, although nothing was exported. Settlement has 0 Wh.
- **Cause:** `addAdjustments` caps `Island` at the register's change in the same interval.
- **Attempts:** The code was read, and no change was tried. Removing the cap would give the blackout's interval a
  negative discharge and still sell the update. Carrying the excess forward needs the totals before the queried range,
  and must tell a pending update from the sampling error of a current register, or it takes energy from a real sale.
- **Test:** `TestKnownIssueUpdateAfterABlackoutIsSold`.
