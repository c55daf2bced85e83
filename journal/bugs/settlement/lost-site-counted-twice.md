# The readings of a site that a recovery lost were counted twice

- **Found:** The documents admitted it.
- **Symptom:** The fleet's totals, earnings and settlement had them under `lost-...` and again under the added site.
- **Cause:** The store knows only site indexes, and the added site gets a new one.
- **Fix:** Sums omit a lost site once another has all of its ranges of boot IDs and sequence numbers. Deleting the first
  copy at the recovery was rejected, because the site may never return.
- **Tests:** `TestLostSiteIsACopyOnceAllOfItsReadingsAreSavedAgain`,
  `TestReadingsOfALostSiteThatAreSavedAgainCountOnce`.
- **Cost:** While a lost site has readings, each such query passes over all sites' runs. A copy still counts twice while
  it is being sent.
