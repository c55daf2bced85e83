# Inner orders beyond their reach absorb an outer sale

- **Found:** By an independent tester (a model), on real processes, without a fault. A region with a charge limit of 300 kW had sold 200 kW. Each of its
  three groups had an order of -500 kW. The region ran at -300 kW, and the sale was credited nothing, although it outranks them. With orders of
  -200 kW it ran at -100 kW and delivered the sale. Orders beyond the rated power do the same without a limit.
- **Cause, from the code:** Dispatch adds the carried power to the inner target, and not to the part of it that is within reach, so the unreachable
  part absorbs it. aedc7887 ran the same power, but credited the sale in full. The saved reach now shows the shortfall.
- **Test:** `TestKnownIssueInnerOrdersBeyondTheirReachAbsorbNoOuterSale` and `tests/cases/unreachable-inner-orders-absorb-sale`.
- **Status:** Open.
- **Related:** Such orders also absorbed the values of an outer award, until fc2fc0dc. `tests/cases/unreachable-inner-orders-absorb-award` checks that.
- **Lead, from the code:** `useChildren`, `keepOnTop` and `returnChildren` read all of a child's `shortfall` as carried power, also the part that it
  cannot reach. `getCarriedPart` tells the two apart. No fix has been tried.
