# Attempts at three causes of failing seeds

This describes a6bdb883 and earlier commits. [The failing seeds](../../failing-seeds.md) has the corrections and what is still open.

The causes and their expected-to-fail tests are in [the table of seeds](seeds-that-miss-a-target.md). Each attempt was
built on 150080bf and run in the simulation. None was kept, none ran on real processes, and no check was changed.

## A deferred change to `stacked`

Six of the seven seeds fail at 150080bf. `TestKnownIssueCheckExpectsAnOrderToSpendADeferredStackedFloor` still fails under
every attempt, because its order needs charge below the saved floors, which outrank it (D1).

| Attempt | Seeds that still fail | Why it was not kept |
| --- | --- | --- |
| No margin above the stacked floor | 7768 | In a cut, an order took a site 1.9 kWh below that floor. `TestOrderStopsAtTheStackedFloorOfADeferredSiteInACut` now shows that. |
| In place of the margin, a power limit at which the surplus lasts two leases | 7171, 7768, 12604, 13691 | It is as safe as the margin, but the power tapers, so the order is still missed. |
| The leader ends the deferral of a site above its stacked floor, so that the site enforces it | None | The call's release has lowered that floor, and then lies under it. A call of 900 kWh got 315 kWh. `TestCallKeepsItsReleaseAtSitesAboveTheirLoweredStackedFloors` now shows that. |
| The same, only above the stacked floor with the share from before the calls | 10619 | See below. |

The last attempt partly works, and I found no run that it breaks. Of the `minute` seeds 6,900 to 7,899, eight fail without it and
six with it, none of them new. I left it out for its risk. It needs a new field in entries, and raises floors during a call.
Until the site acknowledges those, the call's supply takes it for pending and may defer it again, which I did not test on slow
links. It also changes what a call spends: one of the whole commitment left 4 kWh active in place of 600 kWh. An order would gain
at most a minute of each such site's rated power.

## A catch-up despite an excess

Both attempts pass seed 6985 and the script of `TestKnownIssueCallCatchesUpDespiteAnExcessOfARegion`.

| Attempt | Why it was not kept |
| --- | --- |
| The leader credits power beyond the fleet's target to the call as a `CallCorrection`, up to `Call.Diverted` | The fleet's order already counts that energy (P6). The call and the order recorded 13,280 Wh of a metered 13,075 Wh. Without the attempt they record 13,219 of 13,263 Wh. |
| The excess lowers only `Call.Diverted`. This also passes the script of `TestKnownIssueCallCatchesUpDespiteAnExcessInAnOutage`. | The call's record still lacks that energy, so the call runs on for it. After a cut of 20 s and an excess of 30 s, it reached its latest end with 31,553 of 31,667 Wh recorded. Without the attempt it is complete. |

## An unacknowledged charge beside a demand limit

Seed 7430 passes at 150080bf without a fix. The script of `TestKnownIssueChargeFromAnUnacknowledgedOrderIsSpentOnADemandLimit`
is off target for 4.1 s. Each attempt changed `restatePlan` for a site that can discharge nothing and has stated zero power.

| Attempt | Why it was not kept |
| --- | --- |
| Keep a saved override of the limit | No effect. The next order has removed the override before the site counts as silent. |
| Override the limit whenever a plan is unacknowledged | The script passes, with 0.7 s, but only because its plan has no `FallbackDemand`. With one, the site spends the charge when its lease ends, and the fleet is off target for 4.7 s. |
| Also remove `FallbackDemand` | Both variants of the script take 0.7 s. But the site has no limit for the whole silence. When its charge was later set to 400 kWh above its floor, it gave 0 MW in place of the 4 MW that held the limit. |

## Other failures of those 1,000 seeds

Besides 6985, 7004, 7171 and 7768, four seeds fail at 150080bf that pass at 9a195b37. 7439 and 7884 fail from a3c3ca06 on, while
[a share's replacement](../reserves/order-makes-a-raise-late.md) charges against an order. 7007 and 7084 miss an order for about
4 s, from 41df2cba and 7df9ee89 on. They were bisected but not traced, and may be drift.
