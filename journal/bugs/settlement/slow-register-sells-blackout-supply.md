# Earnings sold a blackout's supply if a slow register showed it in the next interval

ID: fixes11-6

- **Found by:** a model tester.
- **Symptom:** With updates every 60 s, `sold_wh` was 1,945 and `complete`, although nothing was exported. Settlement had 0 Wh.
- **Cause:** `addAdjustments` capped `Island` at the register's change in the same interval.
- **Fix:** The update first [moves to the intervals of its power](slow-register-earns-nothing.md), and the cap
  applies afterwards.
- **Rejected:** Removing the cap would give the blackout's interval a negative discharge and still sell the update.
- **Test:** `TestUpdateAfterABlackoutIsNotSold`.
- **Rerun:** On real processes, of a blackout of 1,673 Wh all was sold before, and 4 Wh after.
- **Cost:** That of the power samples.
