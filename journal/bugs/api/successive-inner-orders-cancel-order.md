# An order and its replacement add up in a token's power

- **Found:** By an independent tester (a model), on real processes at `255aa4f9`. A group's order of 70 kW and its announced replacement
  of 60 kW counted as 130 kW, which cancelled a running order around them. aedc7887 does not have it.
- **Cause:** `listOrderExtremes` sums the orders of one inner scope, although they never run together.
- **Fix:** The cancellation is undone. It had caused four bugs, and the bug that it fixed is smaller:
  [a later inner trade can take an order beyond its token's maximum](later-trade-exceeds-token-maximum.md).
  At its placement, an order counts only the extreme orders of each inner scope.
- **Test:** `TestSuccessiveInnerOrdersCountOneAtATime`, and `tests/cases/successive-inner-orders-cancel-order/cmd.sh`.
