# One order inside a limited token's orders stalls every voter

- **Found:** By an independent tester (a model), on real processes at `255aa4f9`. A token with `--max-power` had 960 future orders for a region.
  One order for a group delayed a stop by about 9 s, and by 2.3 s with 480 orders. aedc7887 does not have it.
- **Cause:** `cancelOffsettingOrders` calls `checkTokenPower`, which covers all trades and intervals, for each overlapping order,
  inside the state machine.
- **Fix:** The cancellation is undone. It had caused four bugs, and the bug that it fixed is smaller:
  [a later inner trade can take an order beyond its token's maximum](later-trade-exceeds-token-maximum.md).
- **Test:** `TestLaterInnerTradeCancelsNoRestrictedOrder`, and `tests/cases/inner-order-stalls-voters/cmd.sh`.
