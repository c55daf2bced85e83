# Sales fall short in rare market seeds (a-m 1, 2, 25, n-z 15, open)

**Found.** The simulation. At 3c86fe0, 10 of 20,000 `market` seeds had a short or unnamed sale.

**Measured.** After the fixes of admission, 0 of the seeds 20,000 to 21,999 failed, and at 3fe47ef6 5 of 22,000 to
24,999: four short sales and one missed target (24724). None lacked an alarm. Of 18 seeds that were listed earlier only
3618 still fails, and the four listed schedules at the edge pass. Seeds drift, so that shows no fix.

**Cause.** In 3618, 23497 and 23656, a sale of a few percent of the other trades' power loses 0.4 to 0.8 s of its own,
which is 1.3 to 2.8% of its half minute. The earlier journal ascribes that to the steps and slices of the large trades.
24514 (1.2%) and 24575 (6%) were not traced, nor was the sale of n-z 15, whose scenario was not kept.

**Test.** `TestKnownIssueSmallSaleBesideLargeOnesFallsShort`.

Seed 24575 passes since the later fixes of calls and offers, perhaps only because it drifted.
`TestKnownIssueMarketSeedsMissASaleOrATarget` shows the other one. Seed 24724, which missed a target, has drifted and passes; that is no fix.
