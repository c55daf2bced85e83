# Slack for renewals

## Problem

At 250,000 sites, one stall of 4 s made a renewal late, at 9.5 s. The leader renewed every 4.8 s, and a renewal waits for the next Receipt, so renewals
reached a site 4, 4.8 or 6 s apart. That left 3.5 s, and a node of 12,000 sites is given up only after 3 s. The site's timeout, the first suspect, no longer
matters: a site of a large fleet keeps the session of a silent node.

## Options

| Option | Longest gap | Cost | Outcome |
| --- | --- | --- | --- |
| Test the site's timeout between reports | 6 s | More suspensions | Reasoned only. A search that starts 3.3 s after a report still ends after 9.5 s. |
| Send every renewal at once | 4.8 s | 0.11 packets a second, and a lost one waits 2 s | Reasoned only |
| Renew every 3.8 s, so that every second Receipt carries a renewal | 4 s | 26% more renewals, which take about 3% of a leader's core at 250,000 sites | Chosen above 8,192 sites |
| The same for every fleet | 4 s | The same | Built and withdrawn; see below |

An order's envelope can carry a waiting renewal up to 2 s early. The next one would then wait until 6 s after it, so a node sends a renewal at once
if two Reports have passed since the previous one. That is now rare, so the channel retries it, unless the node is overloaded. The cycle is 200 ms shorter than
two reports, so such a site drifts back to its Receipts.

`TestStallOfFiveSecondsMakesNoRenewalLate` and `TestRenewalsFollowEachOtherWithinTheirInterval` show both in virtual time.

## Small fleets

A node of a small fleet loses its sites to their spare connections after 0.7 s, so those fleets do not need the slack. With the shorter cycle in every fleet, all seed sweeps
passed, but seven scripted tests of `dst` failed. A scripted test has one random stream, so a change of any packet redraws it. Each was therefore run again at 8c6a65f9 on
other seeds, with both cycles. **Only one depends on the cycle, and that was a bug of large fleets.**

| Test | Failures at 5 s; at 4 s | Cause | Outcome |
| --- | --- | --- | --- |
| `SlowSitesPassTheContactCheckOfALowering` | 5; 37 of 40 | [Slow links split the fleet](bugs/sites/slow-links-split-the-fleet.md). | Fixed |
| `CallStartsAtSitesWhoseReleaseOutlastsAnAllocationRound` | 15; 14 of 40 | Its jitter took round trips above the 250 ms from which dispatch gives a site no step. | The round trip is now fixed at 242 ms. It passes 40 of 40, and fails 5 of 5 without the fix that it tests. |
| `StopIsSavedInASplitAndOutlastsEveryRestart` | 11; 10 of 40 | It drew the direction of its cut. A cut of the uplink alone lets the stop arrive. | It cuts both ways, and passes 40 of 40. |
| `SiteOfALargeFleetHasALeaseAfterACutBeforeAnyHandshake` | 3; 5 of 40 | Its profile makes the telemetry log refuse 2% of the uploads. | It turns that off, and passes 40 of 40. |
| `RangeCoversAStepWithinARoundTripOfACut` | 3; 2 of 8 | It stops collecting setpoints after 1 s. In the traced seed, the leader saved another for the site 2.6 s after its last step, and the range rightly had it. | Unchanged |
| `SitesOutsideAnAwardKeepTheirSavings` | 1; 1 of 2 | Any new sale lets every site replan its running quarter hour. One site then charged in place of discharging, and the test measures 30 minutes of a day's plan. | Unchanged |
| `CallEstimateMatchesTheMetersAfterDegradedLinks` | 0; 0 of 40 | It no longer fails, so it was not traced. | Unchanged |

The scripted tests, except those of awards, also ran once with all rules of a large fleet (`HasLargeFleetRules`). That showed [an unreported refusal](bugs/sites/refusal-of-a-suspended-session-is-not-logged.md).
Three further tests failed, and were not traced: `CallRunsOnWithinItsLimitAfterMetersResetInAnOutage` by 0.17 s, `CutWithinARoundTripOfAStepCausesAnErrorForAtMostALease` by 0.08 s, and
`SiteOfALargeFleetDialsRarelyAndLeavesItsStreamIdleInALongCut`. The last also fails 15 of 30 other seeds without those rules.

Setting `lease.MaxSmallFleetSiteCount` to 0 for the leader comes close to that variant. In the final one, `minute` 163 [fails for a call's catch-up](failing-seeds.md).

## After a stall of the node

With that slack, a stop of 4 s of one of two gateways with 6,000 real sites each still left gaps of up to 9.5 s, against 10.5 s before. The socket had overflowed, so
the Reports that the renewals waited for were lost, and the next came 2 s later. A node that has not polled for 2 s now sends its waiting renewals at once.
The longest gap is then 8.7 s, of which 8 s are the interval and the stall. Each figure is from one run of `benchmarks/run-starved-gateway` with two stalls.

## Late site processes

In a run of 250,000 sites at d5ba740b, nearly all of 2,858 late renewals were on saturated site machines. Their processes stalled for at most 6.5 s, but committed envelopes
waited for up to 12 s. A late Go process runs its timers before it polls the network. So each site repeated requests whose answers lay in its socket, and that work kept its reader waiting.

A timer that is 50 ms late now first handles the session's unread datagrams. A controller of one site is seldom that late, so this concerns simulated fleets.
One process of 1,000 sites got 0.06 cores for 40 s, about 55% of its need, in a small fleet on a busy machine. Runs in one column ran side by side.

| | | | | | |
| --- | --- | --- | --- | --- | --- |
| Late renewals without; with | 1,298; 75 | 1,743; 1,046 | 1,162; 1,054 | 1,228; 76 | 1,232; 334 |
| Settling p50, s | 0.6; 0.3 | **0.7; 5.6** | **0.9; 6.2** | 1.6; 0.3 | 1.0; 0.7 |

So it has fewer late renewals, but a process that collapses all the same is off target for longer. A pair with unequal limits, 0.064 and 0.057 cores, had 179 and 736.
