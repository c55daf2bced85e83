# Inner orders beyond their reach absorbed an outer sale

- **Found:** By an independent tester (a model), on real processes, without a fault. A region with a charge limit of 300 kW had sold 200 kW. Each of its
  three groups had an order of -500 kW. The region ran at -300 kW, and the sale was credited nothing, although it outranks them.
  Orders beyond the rated power did the same without a limit.
- **Cause:** Dispatch measured what an inner scope carries from its target, so the unreachable part of that target counted as carried power.
- **Fix:** It is measured from the reachable part (`getDeparture`). Sold power that silent sites lack only because they carry stays carried power.
- **Test:** `TestInnerOrdersBeyondTheirReachAbsorbNoOuterSale`, `TestInnerTargetsBeyondTheirReachCarryAnOppositeOnTop`, and
  `tests/cases/unreachable-inner-orders-absorb-sale`, which now credits 200,040 W.
  `TestUnreachableRegionalTargetsDoNotUseUpOnTop` had expected the same mistake: two empty regions carried 26 W of a signal of 39 W. They now carry all of it.
- **Cost:** None measured. The work is constant for each inner target.
