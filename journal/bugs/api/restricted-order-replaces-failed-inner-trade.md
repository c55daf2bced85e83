# A restricted token's order replaced a failed inner trade

- **Found:** By an independent tester (a model), on real processes. A token of 100 kW ordered 10 kW for a region. Another actor sold 450 kW of one group, and
  stopped it. The other groups discharged 350 kW. Beside an inner order beyond its reach they charged at their full power.
- **Cause:** A regression of [the bound on offsets](later-trade-exceeds-token-maximum.md). It moved the order's power toward the requested inner power, and an order
  replaces all that its inner targets lack.
- **Fix:** The target carries a `CompensationBound`. An inner shortfall first cancels the part that the order did not offset, and the other sites replace the rest only within
  the token's maximum. The scopes around it replace nothing, as for any excused shortfall. That also bounds an order around two opposite trades of which one fails,
  which aedc7887 does not.
- **Not chosen:** Leaving the order's target at its requested power, and bounding the other sites. A sale of the fleet would then offset the excess outside the token's scope.
  Replacing nothing would leave the other sites charging at the maximum under an order to discharge.
- **Test:** `TestRestrictedOrderReplacesInnerTradesOnlyWithinItsMaximum` (40 and 400 sites), `TestRestrictedOrdersOfOneTokenShareItsMaximum` and
  `tests/cases/restricted-order-replaces-failed-inner-trade`.
- **Cost:** While such an order has an inner trade, a split visits the idle sites too, as it does for a sale around one. Several such orders of one token share its unused
  power equally, even if only one needs it.
