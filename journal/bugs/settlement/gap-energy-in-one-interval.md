# The energy of a gap was billed in one interval, or not at all

ID: a-m-20

- **Found:** The journal admitted it.
- **Cause:** The totals put the energy between two readings in the interval of the second. Earnings billed it there, or
  dropped it above 120% of the rated power.
- **Fix:** The store records that part separately, and earnings spread it over the empty intervals before it.
- **Fixed later:** [A gap that spans no whole interval](gap-energy-sets-demand-peak.md).
- **Not fixed:** The energy between the
  last reading before a meter reset and the first after it is not counted. The part before the reset is in no register.
- **Attempt:** The store counted the first registers of a new epoch if they had fallen to at most 5 s of the reading's
  power. That passed the known issue's test, and failed the two property tests, which hold totals to differences within
  an epoch. It was not kept. The history has no power in its readings, so the checker of P6 would need a tolerance, and
  voters of one cluster version would store different totals.
- **Tests:** `TestEnergyOfAGapIsSpreadOverIt`, `TestUsageSeparatesGapsAndIslands`.
  `TestKnownIssueEnergyAcrossAMeterResetIsNotCounted` is expected to fail.
- **Cost:** A second series for each site with a gap, from cluster version 4.
