# A stopped controller left rows incomplete for good

ID: settle-8

- **Found:** A model tester stopped an idle controller across a trade.
- **Cause:** The meter searched only 30 s around the interval, a gap had no final state, and a site's return changed no
  fingerprint of earlier intervals.
- **Fix:** The meter finds both neighbors of a gap through the totals. Equal registers give `complete`, and others the
  new status `estimated` with a bound. Each line names one awaited site, which the leader polls.
- **Tests:** `TestIdleOutageOfDaysIsKnownOnceTheSiteReturns`, `TestGapWithoutReadingsBecomesFinal`.
- **Rerun:** The reproduction `idle-site-outage-keeps-trade-incomplete` passes on real processes.
- **Cost:** A new status and a new last CSV column.
