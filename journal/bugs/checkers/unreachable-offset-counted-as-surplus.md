# The check of precision took an order's unreachable offset for a surplus

- **Found by** `mixed` seed 314, once [an award's sites carried a sale under an order](../trading/order-around-award-blocks-carried-sale.md).
- **Cause.** A limit kept the region's other sites from charging against the award's value, so the order was missed by that value. `measureUnneededCarry` took that for a surplus of the fleet, and so for power that the sale did not need.
- **Fix.** It adds to the fleet's due power what those sites cannot reach of the order. An offset that they could deliver still counts.
- **Wrong first version.** It subtracted the inner scope's limits from the region's, which already hold that scope at its target. That excused every offset, and only its test showed it.
- **Test.** `TestOnlyAnOffsetThatAnOrderCannotReachLeavesCarriedPowerNeeded`.
