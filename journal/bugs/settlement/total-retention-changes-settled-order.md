# A short retention of totals changed the figures of a settled order

ID: ops2-3

- **Found:** A model tester set `--total-retention` below the reading retention. In a rerun, an order of 2,666 Wh became
  1,954 Wh and stayed `complete`. With both retentions at 1 minute, one became 1,431 Wh.
- **Cause:** Stored lines expired with the totals, and the control state still held the order. It was metered again,
  from readings without their totals, or from nothing.
- **Fix:** Totals last at least as long as readings. The lines of an open month last at least 5 years. The meter marks a
  value as expired when its totals have expired too, so no stored line is replaced by it.
- **Failed attempts:** An order across midnight did not show the first form, because a line needs only the total of the
  interval after it. Refusing the setting was dropped, because it would stop nodes whose configuration follows the
  documents.
- **Tests:** `TestTotalsOutliveTheirReadings`, `TestValuesAreExpiredOnceTheTotalsHaveExpiredToo`,
  `TestMonthRecordsOutliveRetention`.
- **Cost:** With a short retention of totals, the lines of a month use disk space until it is closed.
