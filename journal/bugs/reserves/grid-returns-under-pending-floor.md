# Self-discharge was not replaced while a refill waited for contact

- **Found by:** a model tester, with a scenario.
- **Symptom:** After a blackout, sites without contact lost 2 Wh of 10 MWh until their leases ended.
- **Cause:** The wait for contact also suspended the minimum recharge.
- **Fix:** During that wait the site charges at its stated self-discharge.
- **Test:** `TestRefillWaitsForContactWhileTheLeaseLasts`.
- **Rerun:** The loss at the first site fell from 2.1 to 0.07 Wh.
- **Rejected or left:** The loss until the next sample, at most 2 s, remains. The minimum recharge of 0.5% of rated
  power would have missed orders.
- **Cost:** A few watts for each site.
