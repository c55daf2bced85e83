# Inner orders beyond their reach absorbed an outer sale

- **Found:** By an independent tester (a model), on real processes, without a fault. A region with a charge limit of 300 kW had sold 200 kW. Each of its
  three groups had an order of -500 kW. The region ran at -300 kW, and the sale was credited nothing, although it outranks them.
  Orders beyond the rated power did the same without a limit.
- **Cause:** Dispatch measured what an inner scope carries from its target, so the unreachable part of that target counted as carried power.
- **Fix:** Against a sale or a call, it is measured from the reachable part (`getDeparture`). Sold power that silent sites lack only because they carry stays carried power.
- **Tried:** The same for signals. A scope with a discharge order far beyond its reach then charged for a signal of equal rank, which failed
  `limits` 20046, 20105 and 20138. That was an error of the check, and [signals were added later](../trading/unreachable-order-absorbs-signal.md).
- **Test:** `TestInnerOrdersBeyondTheirReachAbsorbNoOuterSale`, `TestInnerTargetsBeyondTheirReachCarryAnOppositeSale`, and `tests/cases/unreachable-inner-orders-absorb-sale`.
- **The check had the same mistake.** In `limits` 20010 and 20077, a scope could deliver none of its discharge order, and now charges for a fleet purchase that it used to absorb.
  The check called that an import against the order. It now accepts the reachable power plus the sale, and no more (`TestRegionCarriesASaleFromTheReachablePartOfItsTarget`).
- **Cost:** None measured. The work is constant for each inner target.
- **The check** accepts such a scope at its reachable power plus what the other sites lack of the sale, unless it has a sale of its own
  (`TestRegionCarriesASaleFromTheReachablePartOfItsTarget`). A first version accepted the whole sale, which a second reader (a model) found too loose.
