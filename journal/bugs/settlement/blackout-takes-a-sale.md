# A blackout removed a later sale of its interval from earnings

ID: fixes13c-3

- **Found by:** a model tester, on real processes. A regression of [an earlier fix](blackout-without-readings-is-sold.md).
- **Symptom:** After a blackout of 6 s, an order of 900 W, orders of 1 s and one during `power_unknown` earned little or nothing.
  So did a sale before an upgrade in that interval.
- **Cause:** All discharge without power samples counted as the island's, wherever in the interval it lay.
- **Fix:** It counts only up to the energy beside the interval's islanded readings.
- **Test:** `TestSaleWithoutPowerSamplesBesideABlackoutIsSold` failed without the fix.
- **Left:** Once the readings of an interval that lacked some expire, as under `power_unknown`, the totals cannot tell such a sale from a controller's downtime in the blackout
  (`TestKnownIssueSaleWithoutPowerSamplesBesideABlackoutIsLostWithItsReadings`). A further series of totals could; it was not tried.
- **Failed attempt:** After the expiry, such discharge counted as sold. That passed the known issue's test, but
  `TestBlackoutInAGapIsNotSold` then sold 4,800 Wh of a blackout. The stored totals are the same in both cases.
- **Cost:** Earnings decode the readings around each interval with an island and unexplained discharge.
