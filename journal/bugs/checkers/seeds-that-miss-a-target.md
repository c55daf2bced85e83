# Some seeds of the simulation still miss a target

ID: n-z-4

This describes a6bdb883 and earlier commits. [The failing seeds](../../failing-seeds.md) has the corrections and what is still open.

- **Found by** [large runs of the `minute` profile](../../tracking-seeds.md#still-open): 191 of 100,000 seeds at cd3dfde.
- **Measured** on the seeds 100,000 to 109,999. Seeds drift with each change, so a row does not show the gain of one fix.

| Commit | Failed | Of those, a safety rule |
| --- | --- | --- |
| 14a7bd13, with the first changes to replication | 30 | 8 |
| 7f2bda39 | 12 | 0 |

- **Fixed.** [A call's energy across leaders](../calls/call-energy-across-leaders.md),
  [a suspension after a call](../calls/suspension-outlasts-call.md), and two safety bugs of the deferral of floors:
  [shares](../reserves/share-counted-under-deferral.md) and [releases](../calls/call-releases-guard-bands.md).
- **Open.** These causes were read from traces between those commits. Several other seeds were not traced.

| Cause | Seeds | Whose error |
| --- | --- | --- |
| A meter resets, or another call ends, around an outage, and a call runs on | 101641, 107815, 104057 | The center's |
| Receipts are lost on a slow link, and a lease ends 4 to 6 s before its statement | 104452, 107162 | No center can see it |
| A recharge makes the fleet import during a call, which makes up that net energy | 100167, 126033 | [Fixed at a call's start](../calls/call-runs-on-for-an-import-at-its-start.md) |
| Delayed heartbeats of a dead leader postpone an election beyond the 10 s that the check allows after a fault | 111119, 112229 | The check's. Fixed, see below |

- **Test.** `TestKnownIssueCallRunsOnAfterMetersResetInAnOutage` shows the first row.
- **Delayed heartbeats** also failed seed 206 after a drift. Followers take them for those of a running leader. The check took
  the fault for ended while it still delivered them. A first change restarted its 10 s at each such heartbeat. A review
  agreed that the check was wrong, but found that this also excused heartbeats that followers ignore. Now only one of the
  receiver's term counts, while there is no leader, and for the 0.8 s by which it postpones a campaign. Seed 206 passes that at
  the commit at which it failed. The tests are `TestDelayedHeartbeatsOfACrashedLeaderProlongTheFault` and
  `TestHeartbeatOfAReplacedLeaderIsNoFault`. Followers could instead ignore a term once its
  leader has restarted. I did not try that, and it cannot help while that leader stays down.

## Traced at 1a182a5c

Of the `minute` seeds 1 to 3,000, two fail, and neither breaks a safety rule. 2374 passes by drift.

| Seed | Cause | Test |
| --- | --- | --- |
| `market` 30360 | [A call ends beside another in an outage](../calls/call-ends-beside-another-in-an-outage.md). Fixed. | `TestCallKeepsItsEnergyIfAnotherEndsInAnOutage` |
| `market` 32384 | A silent site's lease ends in a later outage. The leader knew the time, but makes up for it only 1 s ahead. | `TestKnownIssueLeaseThatEndsInALaterOutageIsNotReplaced` |
| `minute` 764 | A call runs on and suspends a region's charge. The fleet's order then steers that region, as D4 and D5 say, but the check expects it to rest. I added no excuse. | `TestKnownIssueCheckRejectsAFleetOrderInARegionThatACallSuspends` |
| `minute` 32, at a later commit | A call lacks energy, and then gets an excess when a charging site's lease ends in an outage. It still catches up with all of the lack, at 6% more power. A credit for every excess would also offset later shortfalls, so I left it. [Two later attempts](attempts-at-failing-seeds.md#a-catch-up-despite-an-excess) failed. The seed has since drifted. | `TestKnownIssueCallCatchesUpDespiteAnExcessInAnOutage` |
| `minute` 1362 | A silent site's recharge should end just after a control step, and runs about 0.1 s longer. The battery charges in a minute, so it overshoots, and spends that on its demand limit for 4 s. It had stated that it would rest. [Fixed](../dispatch/recharge-overshoots-a-demand-limit.md). | `TestSilentSiteRestsAfterARechargeBesideItsDemandLimit` |
| `minute` 3812 | [A demand limit takes a call's energy](../calls/demand-limit-takes-a-call.md). | See there |
| `minute` 3272, 4287 | They pass at fb1db335, perhaps by drift. Not traced. | None |
| `minute` 5650, at 177a05e0 | The only failure of the 900 seeds from 5,000. The fleet delivers two overlapping calls, but lacks the power of an order for 3.4 s. [A deferred site serves no order](../dispatch/deferred-site-serves-no-order.md). | See there |
| `market` 30050 | An order yields to a sale's recharge for its last 0.7 s, beyond what the check allows. Not traced further, and passes at fb1db335, perhaps by drift. | None |

**Failed attempt for 32384.** Timetables that make up for stated changes a whole lease ahead pass its test. But in an
outage of 12 s the fleet then left its order for 0.3 s, which three cases of `TestDeliveryDuringFaults` forbid.

**At 3f6e2244**, 21 of the first 12,000 `minute` seeds and 7 of the first 6,000 `market` seeds fail. At 3c86fe0 it was 191 of
100,000 and 17 of 20,000, so the rates show no gain. `minute` 764 and 1362 and `market` 405 have scripted tests. These are untraced:

- `market`, `tracking`: 2436, 2826, 3591, 3800 and 3877. `sale`: 4940. At 5f075854, seed 9616 also settled a sale 6% too high.

## The other `minute` seeds, traced at 9a195b37

They fail as at 3f6e2244. The table also has the four failures of the seeds 12,000 to 13,999. Each run was replayed with every
site's true power beside the power at which the leader counted it. All but 1799 and 7430 concern a call.

| Seeds | Cause | State | Test |
| --- | --- | --- | --- |
| 4917, 6822, 7004, 8623, 9733, 10514, 11083 | A call does not count sites that fell silent before it, as D3 says. They were only cut off, so their discharge comes on top. In 9733 that is a discharge for a demand limit, which outlasts the lease. | No fix is possible: a frozen controller sends the same messages, and the call would then be short. | `TestKnownIssueCallGetsTooMuchBesideSitesThatWereCutOffBeforeIt` |
| 7171, 7768, 10619, 12604, 12701, 13528, 13691 | A call has deferred a change to `stacked`. [Such a site trades](../dispatch/deferred-site-serves-no-order.md) only the charge above its stacked floor, less a minute of rated power, and these batteries hold at most 90 s. The check expects the order to get all charge above the envelope's floor. | Open, after [four attempts](attempts-at-failing-seeds.md#a-deferred-change-to-stacked) | `TestKnownIssueCheckExpectsAnOrderToSpendADeferredStackedFloor` |
| 11886, 11908 | Trades stop so that shares can take back a call's release (D5). The check sums all free charge, also where no share can take it. | The check's error | `TestKnownIssueCheckExpectsAnOrderToSpendAReturnableRelease` |
| 1799, 6143 | Timetables make up for a silent site's stated change only 1 s ahead. In 1799 a lease ends while the other sites are cut off. In 6143 a recharge ends in an outage, and the check takes the excess for a call that runs on. | Open. See the failed attempt for 32384. | `TestKnownIssueLeaseThatEndsInALaterOutageIsNotReplaced` |
| 8460 | A returning site is cut off again between its lease and its first setpoints. The check expects its timetable to hold a later change of target. | The check's error | `TestKnownIssueCheckExpectsATimetableWithTheFirstLease` |
| 3124 | [A restarted controller gets its predecessor's power](../sites/restart-gets-stated-power.md) for a round trip, and a call catches up for that. | Open, after two attempts | `TestKnownIssueRestartedControllerGetsThePowerThatItsPredecessorStated` |
| 6985 | A region's order exceeds the fleet's for 1.4 s. The check credits that to a call, but the center credits no excess, and goes on catching up. | Open, after [two attempts](attempts-at-failing-seeds.md#a-catch-up-despite-an-excess) | `TestKnownIssueCallCatchesUpDespiteAnExcessOfARegion` |
| 7430 | A site at its floor charges for an order, and its acknowledgement is lost. The leader restates zero and the demand limit, on which the site spends that charge for 4 s. | Open, after [three attempts](attempts-at-failing-seeds.md#an-unacknowledged-charge-beside-a-demand-limit) | `TestKnownIssueChargeFromAnUnacknowledgedOrderIsSpentOnADemandLimit` |
| 9388 | No site can hear of a second call. One follows its timetable from the first call's end to its region's charge, and the check expects it to discharge. | The check's error | `TestKnownIssueCheckRejectsTheTimetableOfASiteThatMissesASecondCall` |

Seed 2374 could not be traced. The commit at which it failed was not recorded, and it passes at 9a195b37, 199a8400, 9587f920,
613b8db3, 2a4d7e80 and d09e5e87.

The check has no new excuse, so most of these seeds still fail, although the center follows its rules in them.

Of the seeds 12,000 to 13,999, four fail at 9a195b37. Three fail with the fixes of 1362 and of
[a restarted controller's lease](../sites/restarted-controller-waits-for-its-lease.md). 13528 passes only by drift, so that shows no gain.
