# After 101 moves, a site's past energy had another group's price

- **Found:** An independent tester (a model), on real processes.
- **Symptom:** A revenue of 0.333 became 0.083.
- **Cause:** A site kept 100 moves.
- **Fix:** It also keeps those of open months, for up to 5 years.
- **Tests:** `TestSiteKeepsItsMovesUntilTheirMonthIsClosed`.
- **Cost:** 24 bytes of state for each further move.
