# Moving a site rewrote the settlement of trades that it had delivered

ID: ops3-3

- **Found:** A model tester moved one of two sites after a regional order. Its 2,084 Wh became 1,042 Wh, and stayed
  `complete`.
- **Cause:** Settlement applied each site's present region to the past, whenever it metered an interval or listed a
  trade's sites.
- **Fix:** From cluster version 4, an edit records the former region and its end. Settlement reads a moved site's meter
  once for each region, limited to its time there.
- **Tests:** `TestEnergyStaysInTheRegionThatASiteHadAtTheTime`, `TestEditRemembersAFormerRegionFromVersion4`.
- **Cost:** The state keeps up to 100 former regions for a site. A site that moved during a fleet trade has a row for
  each region. Earnings still use the prices of the present region.
