# One rule for steps

This replaces the three confirmation modes of site-statements.md. Statements and the contact limit stay as described there.

## Problem

At b11ac84 each site decided which steps were provisional, and returned to an older version's setpoints if no Receipt
answered a later report. The Receipt waited for a majority of voters. A stall up to 0.9 s after an order therefore lost
that order, overloaded voters made whole fleets withdraw a step, and the return to an older version broke P3.

No rule removes all doubt, because any message can be the last before a cut. A rule only chooses which message that is,
and how long the error lasts.

## Design

- The leader lists, in the entry of a large step, the sites whose envelopes get a lapse. A region's step is large above
  10% of its power and 1% of its rating. Only a request makes one, so corrections and changes known in advance are final.
- **Unless confirmed.** The lapse is the timetable before the step, 1.5 s plus one round trip after the site applied the
  envelope. The state machine derives it, so it costs two bytes of log for each site. The site's acknowledgement asks for
  a Confirmation, which its node sends at once. Later envelopes repeat the lapse until a renewal follows the timeout;
  otherwise a renewal in a one-way cut would make the step final.
- **Unless prolonged.** From 14 large steps within 7 s until there are fewer than 10, no Confirmation counts. Each envelope
  lapses to zero after 0.8 s plus one round trip, and the leader sends a new one after 0.4 s without an order. Every
  statement then ends in the same power, so a lost message costs at most that timeout. Zero is used because an older order
  may have the wrong sign. A fleet never starts this if its fan-out interval exceeds 0.4 s (70,000 sites), or if its
  shortest round trip is below 25 ms.
- A timeout counts from the site's application of the envelope. It therefore needs no estimate of the site's clock.
- A lapse that has begun lasts until the next envelope, so the statement after it is certain. The leader issues one at once.
- A silent site is sent its whole stated timetable, without a lapse.
- Controllers of b11ac84 skip the new fields, never ask for a Confirmation, and get their Receipt at once. Sixty of them
  followed 100 orders through a killed leader on the new nodes, with no fallback and no violation.

## Options

`go test ./internal/simulation/dst -run TestFaultSweep -v -sweep-runs 150`: 32 unequal sites, an 80 ms round trip, and a
fault at 150 instants in the 3 s after an order. A cut takes 30% of rated power, in one or both directions, at the node,
in mid-path or at the site. A stall pauses all voters for 10 s. Each figure is the share of instants after which the fleet
was off its last saved target for over 3 s at a time (in brackets: over 1 s). One instant is 0.7%.

| Fault | Traffic | b11ac84 | All final (b84b89e) | All confirmed (8d5746e) | With prolongations (d2f835c) |
| --- | --- | ---: | ---: | ---: | ---: |
| Stall | Isolated order | 22.7 (22.7) | 0 (0) | 3.3 (3.3) | 3.3 (3.3) |
| | Order and signal | 80.7 (81.3) | 0 (0.7) | 3.3 (3.3) | 3.3 (3.3) |
| | 2 orders a second | 99.3 (99.3) | 4.0 (4.0) | 19.3 (22.0) | 96.7 (96.7) |
| Cut | Isolated order | 16.0 (28.0) | 1.3 (9.3) | 2.0 (8.7) | 2.0 (8.7) |
| | Order and signal | 27.3 (34.7) | 2.0 (16.7) | 2.0 (10.7) | 2.0 (10.7) |
| | 2 orders a second | 0.7 (22.0) | 12.0 (24.0) | 9.3 (21.3) | 0 (2.0) |
| Uplink cut | Isolated order | 17.3 (20.7) | 0 (0) | 0 (0) | 0 (0) |
| | Order and signal | 30.0 (32.0) | 0 (0) | 0 (0.7) | 0 (0.7) |
| | 2 orders a second | 2.0 (2.7) | 0 (0) | 0 (0.7) | 0 (0) |
| Downlink cut | Isolated order | 0 (11.3) | 0 (0.7) | 0 (0) | 0 (0) |
| | Order and signal | 0 (56.0) | 0 (0) | 0 (1.3) | 0 (1.3) |
| | 2 orders a second | 0 (58.7) | 0 (0.7) | 0 (0.7) | 0 (1.3) |

Final steps are the simplest, and win every stall. They fail three rows of `TestDeliveryDuringFaults` at 100 seeds, among
them "cut before the acknowledgement" (21.4 s) and "killed controllers" (2.0 s). d2f835c passes every row at 100 seeds, those
two with 2.6 and 0.8 s. Prolongations give up the stall under frequent orders, as b11ac84 did.

The parameters of prolongations, under 2 orders a second:

| Start | Timeout | Cut | Longest error in a cut | Stall |
| --- | --- | ---: | ---: | ---: |
| 10 steps in 7 s (d2f835c) | 0.8 s | 0 (2.0) | 2.0 s | 96.7 |
| 10 steps in 7 s (a4f42d8) | 1.6 s | 0.7 (16.7) | 10.6 s | 97.3 |
| 3 steps in 5 s (2ae99b9) | 0.8 s | 0 (1.3) | 1.0 s | 100 |
| 6 steps in 4 s (98e5428) | 0.8 s | 0 (0) | 1.0 s | 99.3 |
| 14 steps in 7 s, until fewer than 10 (kept) | 0.8 s | 2.0 (3.3) | 16.4 s | 83.3 |

Three steps in 5 s would also catch a signal with large values every 2 s, and an operator who corrects an order twice.
A stall would then take their whole power away. Six in 4 s would often catch one order every 2 s, and in four real runs
it met the target on the same two seeds as ten in 7 s.

## Real processes

The three failures at 2 orders a second, scaled to 1,000 sites in 10 processes, on 32 cores with a load average of 40 to 100.
They started prolongations at 10 steps in 7 s, and seeds 16 to 19 ran beside b11ac84. No run had a violation.

| Seed | 15 | 16 | 17 | 18 | 19 | 20 | 21 | 22 | 23 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Settling p99, ms | 679 | 981 | 1,887 | 1,775 | 844 | 1,206 | 627 | 682 | 1,158 |
| The same at b11ac84 | | 20,925 | 1,595 | 1,840 | 1,245 | | | | |
| Longest time off target, s | 0.78 | 0.61 | 1.50 | 1.49 | 0.77 | 0.42 | 0.44 | 0.57 | 0.56 |
| Error energy, % | 13.7 | 15.6 | 14.3 | 26.7 | 15.1 | 11.5 | 12.3 | 10.8 | 9.9 |

Five of nine meet the target of 1 s. Reruns of seeds 17 to 19 showed three causes of slow orders:

- The orders paused before the cut, so the last step had a lapse of 1.5 s, and the cut fell in its round trip (seed 17).
- Sites that were cut off at a nonzero power end their leases over 2 s. The leader answers each end only half a round trip
  ahead, so the fleet leaves a small tolerance for 5 to 75 ms at a time. Putting those ends into the other sites'
  timetables is the likely remedy (since built: incremental-dispatch.md).
- A single miss of 5 to 100 ms, seconds after an order, counts as that order's settling time. Its source was not traced.

**A quorum loss under frequent orders is the price.** At one random order a second without link delay, three quorum losses
each took the saved order away for 4.6 to 5.3 s; in the first, no newer order was due for 3.4 s. With every step confirmed,
the same run had no violation. A site cannot tell that outage from a cut, so no rule wins both. The doubt that prolongations
remove is proportional to the round trip, so fast links no longer get them. On slower links the loss remains, so the start
was also raised. In 2,000 draws of random orders, 10 steps in 7 s was active 47% of the time at one order a second, and 99% at
two. The kept rule is active for 2% and 66%, and for 55% at the eighth second, when the three failures cut a region.
That gives back some of the gain in a cut. With the kept rule and a load average near 20, seeds 16 and 21 had a p99 of
680 and 621 ms, and the quorum losses caused no violation with an 80 ms round trip either (one run).

## Costs and limits

- "Isolated minority" rose from 0.5 to 2.0 s in the median, and from 2.1 s (30 seeds) to 3.4 s (100 seeds) at most; its limit
  is 4.1 s. The likely cause: a node that is cut off with its sites now answers their reports until it notices, so their leases
  end up to one report later than the leader knows.
- A confirmed step takes three packets: the Grant, the status and the Confirmation (gateway-packets.md). Any other takes two.
- Two large steps within one answer timeout of a one-way cut lapse to the first of them, which the leader does not count.

## A cut right after an election

`scenarios/small/three-failures.yaml --gateways 2` was off target for 4.3 to 8.8 s at a time in three of four runs, all
excused as `receipt_in_transit`. Without gateways, four runs stayed below 1.1 s. Its seed cuts off one 100 kW site 150 ms
after the leader is killed. A gateway delivers the new leader's first envelope to that site 84 to 138 ms after the kill,
so the acknowledgement or its Confirmation is lost, and the leader counts the wrong power until the lease ends.

Ramps and the history of large steps are only in the leader's memory, so a new leader changes the envelopes of such sites
at once. In the run whose log was read, its first entry replaced a ramp from -99 kW to zero with a constant -99 kW.
A leader that continued the saved timetables would change fewer envelopes at that moment. That was not tried.

# Staying on target between orders

| Change | Test | At b11ac84 | Now |
| --- | --- | --- | --- |
| A timetable holds 64 changes, and a round 512 intervals. A region whose target stays the same keeps its setpoints, so other scopes take no room. | `TestDenseScheduleRunsThroughAStall`, `TestEverySignalTimesOutDuringAStall` | Both fail | Both pass |
| A new split moves in slices 200 ms apart. Each sums to zero in its scope, and moves half the tolerance, or more if the split would otherwise exceed 10 s. | `TestNewSplitKeepsAHeldOrderWithinItsTolerance` | Leaves the tolerance | Stays within it |
| The leader counts a recharge from the entry that raises the floor, and ends it at the stated time. | `TestRechargeIsCompensatedWithoutARoundTrip` | Off for 120 ms at a time | 20 ms |
| A refill after an island waits for a Receipt or for the end of the lease. | 10 of 30 sites get their grid back during a 14 s cut | Not rerun | Off for at most 0.03 s at a time |

Changes became a slice that nobody modifies. An array of 64 would have added 2 KiB to every status record. On the wire the
first six changes keep their tag, because controllers of b11ac84 refuse a longer list.

The error of a recharge is now as long as the difference between two links' delays, but it is not gone. Removing it would
need a ramp, and a site below its floor must stop discharging at once.

## Wrong guesses

1. **A stated recharge ends when stated.** A control step inside the deadband ended it up to 0.3 s early, so 4 of 16
   ends still cost a round trip. A running recharge now continues to the rest level.
2. **The least recharge is negligible.** Deferred refills first kept it, and ten sites held a 1 MW schedule 39 kW off for 11 s.
3. **The saved setpoint describes a site.** A recharging site has a setpoint of zero, so a center that restarted without
   statuses missed its power. A renewal now saves the statement of such a site.
4. **One drift margin is enough.** Each node that repeats a record lowers its times by 1% of its age, and only the last
   margin was added back. After a rolling restart the leader ended stated recharges about 0.6 s early, and that row reached
   4.5 s against its limit of 4.1 s. With the summed margin in the record, its worst of 200 seeds is 2.5 s.

# Prolongation by the site's node, and cuts of a whole region

This replaces the leader's prolongations above. At 5e1af27 no seed of `benchmarks/three-failures-link.yaml` met a settling
p99 of 1 s, and three took about 20 s.

## Method

The deterministic simulation ran with 1,000 unequal sites for 45 s, and with the benchmark's link, churn and reserve
changes. The leader was killed in a rebalance after 8 to 9 s, and 30% of the sites were cut off for 30 s. For each miss it
compared every site's true power with the power that the leader counted. A seed passes if its second worst order settles
within 1 s. The market load had 1,200 sites, a held order and 25 recorded signal values. This harness overrode constants of
the simulation and is not kept; the tests named below hold each cause.

## Causes

1. **No burst at the cut.** 14 steps in 7 s often had not happened yet, and a new leader started without a history. A
   confirmed step is in doubt for about a fifth of the time at two orders a second, and that error lasts a lease. A single
   large site that churn cuts off does the same. (`TestCutSoonAfterAnElectionCausesNoLastingError`)
2. **Statements that died with the leader.** Such a site was counted at its saved setpoint, although that lapses to zero.
3. **Sites were found one timeout at a time.** The correction for the first silent sites went to others of the same cut,
   which cost another 0.7 s. (`TestCutRegionIsSilentBeforeItsSitesAreOverdue`)
4. **Receipts in transit.** About 3% of the cut sites never get their last Receipt, and stop 2 s before they said. That is
   about one tolerance. (`TestOnlyTheLastReceiptsBeforeARegionalCutAreCountedAsLost`)
5. **Each start or end of a burst is itself a step in doubt**, so a threshold without hysteresis gave some gain back.

## Design

- The site's node repeats the Grant after two thirds of the timeout, once the previous one is answered. That needs no entry
  and no leader. An isolated node stops, because the leader counts on the lapse.
- A node that has seen a majority of voters reset their connections knows that no leader exists. Its Grants cancel the
  lapse, also for the sites that come over from the dead nodes while it still serves.
- A burst starts at 8 large steps in 8 s, and ends below 6 or after 3 s without one. A new leader continues a burst that the
  saved lapses show.
- A region is silent as a whole once 16 of its reports are missing while other regions are heard. The time of its last status
  dates the cut. Receipts of the last half round trip are counted as lost, which is exact for a cut in mid-path and halves
  the worst case at either end.

| Change, each on top of the previous | Orders: seeds that pass | Highest second worst | Market: seeds that pass |
| --- | ---: | ---: | ---: |
| None (323a9ba) | 9 of 20 | 21.8 s | |
| Node's prolongation, 9 steps in 8 s, causes 1 and 2 | 11 of 20 | 2.2 s | 6 of 12 |
| Regional cuts, 8 steps in 8 s | 15 of 20 | 2.2 s | 5 of 12 |
| Lost Receipts | | | 9 of 12 |
| Smaller ramp steps and deadband (f589980) | 39 of 48 | 20.3 s | 13 of 16 |
| Hysteresis, with the other changes up to cd17b61; new seeds | 38 of 40 | 1.9 s | |
| Reports missed only at their node's watermark (d233892); new seeds | 36 of 40 | 6.1 s | 16 of 16 |

Before the hysteresis, a cut 0.3 s after the crash passed 10 of 12 seeds, one 2 s after it 9 of 12, and cuts at either end
of the link 5 of 8 each. The market load passed 4 of 8 with the cut at the center, and 5 of 8 with it at the site.

## Real processes

4,000 sites on one machine of 32 cores, two or three runs at a time. No completed run had a violation, except as noted.

| Benchmark and commit | Settling p99, ms | Error energy, % | Runs lost to an overloaded relay |
| --- | --- | --- | --- |
| `three-failures-link`, d233892 | 935, 865, 1,075, 829, 826 | 24.0, 24.6, 23.1, 24.3, 25.5 | 5 of 10 |
| The same, 13ff014 | 657, 884, 918, 1,486 | 28.5, 27.3, 29.2, 25.1 | 4 of 9 |
| `market`, cd17b61 | 1,950, 1,727, 223 | 0.216, 0.244, 0.173 | 0 of 3 |

The ninth run of 13ff014 got less than half of the CPU time that it asked for. Its p99 was 74 s, with violations of P5,
renewal, refusal and tracking.

With 400 sites and an order every 500 ms, a site's traffic in 30 days fell from 3.2 GB (323a9ba) to 2.0 GB; b11ac84 had 1.85.
The repetition now comes just after such an order is due. Random orders with churn still cost about 5.2 GB, against 5.7.
With two of three voters killed for 8 s in a burst, 400 sites dipped by 6% and then held 99% of the last order (one run).

## Options that lost

- **A timeout of 0.7 s**, repeated after 525 ms: 2 of 36 seeds failed at the cut, against 3 of 60, and healthy sites lapsed
  three times as often, because the retry of one lost packet no longer always fits.
- **Dating the cut by the newest status at any time.** One late status moved it by over a second, and no Receipt was
  discounted. The first detection now dates it.
- **Judging a region by its mean rate of reports.** Reports in step with each other looked like a cut. The rule now counts
  the reports that were really due.
- **Comparing regions by arrival time alone.** At 100,000 sites a region returned on the leader's own node while the gateways'
  records were late, and 70,000 healthy sites were held at old statements. This rule is one of two suspects. A report now
  counts as missed only once its own node's records have passed that time.
- **Keeping the step when the majority is only silent** was not built. A node cannot tell that from its own isolation, in
  which the leader would count the wrong power for a lease.

## Lost acknowledgements

`market.yaml` cuts its region 0.1 s after a signal value, so that value arrives and its acknowledgement is lost. The value
moves the signal's timeout by 2 s. The leader counted the older timeout, and 8 s later the fleet was off by the region's
part of the signal for 2 s.

The leader now counts and restates the newest envelope that left half a round trip before the region's last status arrived.
It keeps the statement after a step that lapses, and where a limit or the charge could keep the site from the setpoints.
Each replica keeps the dispatch commands of the last 2 s for this. The saved timetable would not do, because corrections
overwrite it before the cut is detected, and a history for each site would cost time in every order.

In one pair of runs with 1,000 sites and that cut, the settlings of 4.1 s and 2.1 s around the timeout were gone, and the error
energy fell from 0.44% to 0.25%. The two values in which the region's leases end took 1.9 s and 1.6 s in both runs.

One run of the first 124 s of `market.yaml` at 12b238b had no lasting error at the timeout. Its one slow value of 44 still took
4.0 s, through an excursion of under 1 ms as the region dropped the signal. The whole benchmark was not run again.

## What remains

- A center that stalls or loses power in a burst still takes the fleet to zero: 100% of `TestFaultSweep`'s stalls under
  frequent orders, against 83% before, and now also often at one order a second on slow links. Its cuts have no error
  above 1.2 s in 150 instants, against 16.4 s before. A site sees the same in both, so no rule wins both.
- Outside a burst, a cut within half a round trip of a step can still be wrong for a lease. That hit 1 of 16 market seeds.
- An order in the first tenth of a second of a cut settles with the last lapse, after about 1 s.
- A returning site applies a floor that was raised during the cut, and recharges for up to 0.4 s before others make up for it.

## The burst threshold, revisited

With 8 steps in 8 s, one random order a second often started a burst. A pause of all voters for 5 s then took the fleet to zero
in two of three runs, with 41 to 43% error energy against 20% before. A site that stops in a stall breaks D2's purpose, while a cut in
doubt is unavoidable, so the threshold rose to 12 steps, and the burst ends below 8. Three runs then had 20 to 23%. One of them
still failed, because no order was saved until 6 s after the pause.

That failure was five split votes in a row, with replicas 200 ms apart: the first campaigns are repeated sooner than an election
then takes. It was [fixed later](bugs/replication/split-votes-on-slow-network.md).

The three thresholds then ran the same ten seeds of `three-failures-link`, each seed on a machine of its own.

| Steps to start; to keep | Seeds within 1 s | Seeds near 20 s | Other seeds, ms | Violations | Pauses at one order a second |
| --- | ---: | ---: | --- | --- | --- |
| 8; 6 | 8 | 1 | 1,123 | None | 2 of 3 runs fail |
| 10; 7 | 3 | 5 | 1,003 and 2,029 | 1 run | 1 of 10 seeds fails, untraced |
| 12; 8 | 4 | 0 | 1,047 to 2,880 | None | Those ten seeds pass; 1 of 3 earlier runs failed by the split votes |

So 8 meets the target of eight seeds, and 12 does not. I kept 12, because a fleet at zero during a stall is a violation, and a slow
order at a cut is not. The row of 10 was a surprise. The cut comes 8 s into the load, about when a burst starts under that
threshold, and the start is itself a step in doubt; that is a guess. If it holds, any threshold has such an instant, and the
remedy is to start a burst without a step in doubt.
