# After a forced recovery, north's sale was credited with south's batteries

- **Found by:** an independent tester (a model), on real processes. Case: `tests/cases/lost-site-pays-first-region`.
- **Showed as:** A true 500 Wh had 3,090 Wh in [2,441, 3,408]. Once the site was added again, the export listed
  about 70 readings twice.
- **Cause:** The placeholder of a lost site is registered in the first region, and settlement counted it there.
- **Fix:** Beside a trade of a region or a group, its energy only widens the ranges. See [the reasoning](../../settlement-after-a-recovery.md).
  The export omits the copy, as the fleet's sums do.
- **Test:** `TestLostSiteIsCreditedToNoRegionalTrade`, `TestExportOmitsALostSiteWhoseReadingsAreSavedAgain`.
- **Cost:** A fleet trade lacks that energy too, until the site is added again.
