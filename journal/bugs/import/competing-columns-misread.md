# Further competing columns of time, region and price were misread

ID: fixes18b-5

- **Found by:** A model tester of the last fixes, on real processes.
- **Symptom:** `Timestamp (UTC)` replaced `Delivery time` or `Delivery start (CET)`. A column `zone` hid a later `region`.
  `--real-time` saved `Day-ahead price` beside `System Buy Price`.
- **Cause:** The checks compared only starts without a zone, read only the first column of scope, and knew only some names
  of real-time prices.
- **Fix:** A delivery time is compared too, and so is a schedule's start whose zone is that of the flag. The column `region`
  has precedence. A day-ahead column is refused as the real-time price if another price is there.
- **Test:** `TestTimestampThatDiffersFromTheDeliveryTimeIsRefused`, `TestRegionColumnAfterAZoneColumnIsTheScope` and
  `TestDayAheadPriceBesideAnotherIsNoRealTimePrice` failed without the fix. The tester's script passes with it.
- **Cost:** Such a file needs the flag for its column. A schedule needs the other column removed.
