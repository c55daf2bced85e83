# Checks that were loosened after failing runs

ID: a-m-39

Listed by a review (a-m 39 to 41, n-z 40 to 42), and reviewed again by a model.

| Allowance or gap | Result |
| --- | --- |
| A lost status may count as zero. A region's sale may be settled without what the region carries against it. | Removed |
| A call above the commitment counts in full toward the refill. | Limited to the commitment |
| The recharge cases give the center the true efficiency. | Both run without it again, within 4.1 s in place of 10 s |
| The ages of regions are unchecked. | Checked (`TestRegionStaleness`) |
| Five small scenarios run in no test. | `TestSmallScenariosKeepEveryPromise` runs them |
| A disruption lets a sale lack any amount if an alarm names it. | Kept. D4 promises no more, and tracking bounds the power. |
| The end of a charge order is unjudged while the reserve is short. | Kept. Sites must then charge without a target. |
| Early replacement may reach 25% of the silent shares. | Kept. An envelope does not say why a share rose. |
| A stalled site process makes a run invalid. | Kept. Such a run does not pass. |
| `stop_without_evidence` and `receipt_in_transit` in tracking | Kept. They mark the open bugs a-m 12 and n-z 9, and each report lists them. |
| A sale's settlement may be off by its scope's error. A site's statement is taken as given. Ages of orders and earnings, and violations within the clock error, are unchecked. | Not reached |
| Settlement is unchecked after any clock step. | Checked (`TestSettlementIsCheckedAfterAClockStep`), with the 1% by which calendar time can follow a majority. It stays unchecked if a site, or a majority of the voters, is both stepped and killed. On real processes it passed with steps of all voters by 4 s, -4 s and 1 h. |

The first two rows exposed nothing: the same 7 of 2,000 `minute` seeds fail with and without them, and the 4 of 1,600 `market`
seeds that fail without them also fail with them.

A sale that was settled 2% off passed, because each of its ends allowed 0.5 s of its step for interpolation. That now
applies only in a run with a fault, or where a battery steps more than once within 2 s of an end
(`TestSaleThatIsSettledTwoPercentOffIsReported`). Removing it everywhere failed on real processes, for
[two steps between readings](../clocks/two-steps-between-readings.md): a sale beside two orders of 1 s got 3,975 of 4,167 Wh.
