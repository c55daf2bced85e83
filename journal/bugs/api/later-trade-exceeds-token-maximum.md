# Open: a later inner trade takes an order beyond its token's maximum (K53)

- **Found:** By a reader of the code (a model). An order offsets the trades inside its scope, so a small order can move much power.
- **Fixed in part:** An order is refused if it would exceed the maximum beside the trades that exist at its placement.
- **Tried:** Cancelling the order when another token's trade takes it beyond the maximum. That [stalled the voters](inner-order-stalls-voters.md), cancelled
  too many orders, and had no event. Refusing the later trade would let a restricted token block other traders. Bounding the offset in dispatch was not tried.
- **Test:** `TestKnownIssueLaterInnerTradeKeepsARestrictedOrderWithinItsMaximum` is expected to fail.
