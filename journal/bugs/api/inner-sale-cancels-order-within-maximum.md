# A sale cancels an order that stays within its token's maximum

- **Found:** By an independent tester (a model), on real processes at `255aa4f9`. A sale took one order of a token beyond its maximum.
  A second order, of 50 kW around 10 kW, was cancelled too. aedc7887 does not have it.
- **Cause:** `cancelOffsettingOrders` cancels overlapping orders, newest first, while the token has an excess at any time.
- **Fix:** The cancellation is undone. It had caused four bugs, and the bug that it fixed is smaller:
  [a later inner trade can take an order beyond its token's maximum](later-trade-exceeds-token-maximum.md).
- **Test:** `TestLaterInnerTradeCancelsNoRestrictedOrder`, and `tests/cases/inner-sale-cancels-order-within-maximum/cmd.sh`.
