# The stream omits the cancellation of an offsetting order

- **Found:** By an independent tester (a model), on real processes at `255aa4f9`. A signal cancelled a trader's running order, and that
  trader's stream had no event. aedc7887 cancels no such order.
- **Cause:** `cancelOffsettingOrders` adds its result only to the audit log.
- **Fix:** The cancellation is undone. It had caused four bugs, and the bug that it fixed is smaller:
  [a later inner trade can take an order beyond its token's maximum](later-trade-exceeds-token-maximum.md).
- **Test:** `TestLaterInnerTradeCancelsNoRestrictedOrder`. The case is removed, because its setup needs the cancellation.
