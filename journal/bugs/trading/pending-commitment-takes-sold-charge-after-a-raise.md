# A pending commitment took sold charge beside a raise

- **Found by** `market` seed 1581 at 5f075854. A regional sale lacked 6,201 of its 8,558 Wh without a fault. An alarm named it
  from the end of the raise, 33 s before it fell short.
- **Wider than the seed.** In 240 scripted runs that drew a raise, a higher commitment and the largest sale that fitted, 19 sales of
  the fleet or a region got under 20% of their energy, and one got 68%. In most of them the raise had not ended.
- **Wrong guesses.** Bisection names ce123d9a, but that commit only changes which requests the seed draws. The first trace blamed
  `ShareHeadroom`, which does not grow when a raise ends.
- **Cause.** The forecast let charge cover the pending commitment that no share can take: what a raise holds, and what exceeds the
  share that a site's power can deliver (E8). The commitment then took the sold charge instead (D1).
- **Fix.** `placePending` and `divideRefill` count neither, and a site charges for its raises before its share rises. Such a sale is
  now refused. No entry is applied differently.
- **Result.** No run is that short any longer. Six sales of 48 kW still lack 2 to 4%, five of them as before. Each has
  1 MW sites charging beside it, which resembles `TestKnownIssueLargeStepAtTheEdgeOfASmallSaleMakesItShort`, but was not traced. With the
  fix applied to 5f075854, seed 1581 passes, although its requests then drift.
- **Tests.** `TestPendingCommitmentTakesNoSoldChargeAfterARaise`, `TestNoSaleCountsOnTheChargeOfARaiseForAPendingCommitment` and
  `TestSiteChargesForItsRaiseBeforeAPendingCommitment`. On real processes, with six sites, a sale lacked 562 of its 1,389 Wh before,
  and is now refused.
- **Cost.** While a commitment is pending, the forecast does not count on the end of a raise to relieve the other sites. Of the 140
  sales that were delivered before without an alarm, 13 are now refused and 7 are smaller. A sale that was accepted earlier can be
  reported at risk for the same reason.
