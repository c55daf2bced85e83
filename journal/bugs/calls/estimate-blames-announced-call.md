# An order's estimate ended at an announced call that only limited its power (trade4-3)

**Found.** A model tester was told that sold energy would stop an order, in a fleet with ample charge.

**Cause.** The fix for trading-7 counted every shortfall during an announced call as that call's.

**Fix.** Orders and signals are the first to lack power.

**Test.** `TestEstimateBlamesNoAnnouncedCallForALackOfPower`.

**Cost.** None.
