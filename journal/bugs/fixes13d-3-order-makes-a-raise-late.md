# An order keeps a raised floor pending at a full site (fixes13d-3)

- **Found by** a model tester. A raise needed its sites' shares to move, the other sites had no free charge, and an order of
  0 W kept them from charging for good.
- **Cause.** The fleet charged against orders only if the confirmed shares were below the commitment. They included the
  part that the floor had displaced.
- **Fix.** While a pending base waits for such a share, outside a split, that part counts as uncovered.
- **Cost.** Orders yield meanwhile, with `reserve_overrides_orders`. That starts when the floor takes its target, about two
  minutes before `ready_by`, so a raise for which the others must charge longer is still `late`.
- **Test.** `TestOrderYieldsToTheChargeForAShareThatAFloorDisplaces`. The tester's script passes on real processes.
