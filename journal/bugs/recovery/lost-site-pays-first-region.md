# After a forced recovery, north's sale was credited with south's batteries

- **Found by:** an independent tester (a model), on real processes. Case: `tests/cases/lost-site-pays-first-region`.
- **Showed as:** A true 500 Wh had 3,090 Wh in [2,441, 3,408].
- **Cause:** The placeholder of a lost site is registered in the first region, and settlement counted it there.
- **Fix:** Beside a trade of a region or a group, its energy only widens the ranges. See [the reasoning](../../settlement-after-a-recovery.md).
- **Test:** `TestLostSiteIsCreditedToNoRegionalTrade`.
- **Cost:** A fleet trade lacks that energy too, until the site is added again.
