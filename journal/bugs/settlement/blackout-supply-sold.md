# Blackout supply was sold, and a gap's energy billed at once (also a-m 20)

ID: settle-7

- **Found:** A model tester saw revenue during a blackout. The journal admitted the gaps.
- **Cause:** The totals told neither apart from other energy, and raw readings expire before a month closes.
- **Fix:** The store keeps a second series for each site, with the energy across gaps and the power of islanded
  readings. Earnings leave out the island, and spread a gap over its empty intervals.
- **Tests:** `TestUsageSeparatesGapsAndIslands`, `TestIslandEarnsNothing`, `TestEnergyOfAGapIsSpreadOverIt`.
- **Rerun:** The reproduction `blackout-supply-earns-revenue` passes on real processes.
- **Cost:** A second read for each site and day. The series [starts at cluster version
  4](../upgrades/upgraded-voters-differ-in-earnings.md). The edge of an island is exact to 2 s.
