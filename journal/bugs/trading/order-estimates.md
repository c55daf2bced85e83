# Two wrong estimates of an order (trading-15, trading-16)

**Found.** A model tester was promised all of a later charge by full batteries, and got 28%. Another order's estimate
was 525 Wh, and it delivered 2,800 Wh.

**Cause.** The estimate let sites discharge beforehand, which they do only for a sold charge. It also took the power
that was left in the failing slot as the power from the start, although earlier slots had run at full power.

**Fix.** Before a charging order, a site discharges only as its plan does. If the failing slot is not the order's first,
a search finds the constant power.

**Test.** `TestEstimateOfALaterChargeCountsOnlyThePresentRoom`, `TestEstimateIgnoresABoundaryInItsFirstMinute`.

**Cost.** A few more solves for an order that fails within its first minute.
