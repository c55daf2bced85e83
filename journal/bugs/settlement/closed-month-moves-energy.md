# A month that was closed with a gap gave one site the energy of another

- **Found:** An independent tester (a model), on real processes.
- **Symptom:** A site had 3,897 Wh for about 2,400 Wh, beside an unrelated sale in another region.
- **Cause:** Any trade at the same time counted as sharing the sites, and the difference was then divided among all of
  them.
- **Fix:** Only trades with a common site count, and the sites with a gap take the difference beside those too.
- **Tests:** `TestSiteWithReadingsKeepsItsEnergyInAMonthThatIsClosedWithAGap`.
- **Cost:** Such rows by site of a closed month change once. The trades' rows do not.
