# A later inner trade took an order beyond its token's maximum (K53)

- **Found:** By a reader of the code (a model). An order offsets the trades inside its scope, so a small order can move much power.
- **First fix:** An order is refused if it would exceed the maximum beside the trades that exist at its placement.
- **Tried:** Cancelling the order when another token's trade takes it beyond the maximum. That [stalled the voters](inner-order-stalls-voters.md), cancelled
  too many orders, and had no event. Refusing the later trade would let a restricted token block other traders.
- **Fix:** The projection of the targets bounds what such an order offsets to the power that its token's other trades leave (`RestrictOffsets`). It reads only the claims of one time,
  and no entry applies it. The order is then missed, and says why.
- **Test:** `TestLaterInnerTradeKeepsARestrictedOrderWithinItsMaximum`, `TestOffsetOfARestrictedOrderLeavesItsTokensOtherTradesTheirPower`.
- **Cost:** A pass over the API tokens for each projected time with an order and another claim. Forecasts still count the whole offset.
- **Regression:** The order then [replaced a failed inner trade without a bound](restricted-order-replaces-failed-inner-trade.md).
