# One plan for all claims on energy

**Problem.** A greedy solver divided each target without looking ahead, and predicted where the allocator would put a
pending commitment, a refill and displaced shares, with a rule for each. It accepted a median of 90% of a mixed schedule, and
could fail from a state that it had permitted, which two further passes repaired. A second model forecast the calls, and knew no raise. The
[check over simulated hours](claim-check.md) failed one seed in eight. [The manual](../docs/energy-plan.md) describes the replacement.

## The form of the flow

| Option | Verdict |
| --- | --- |
| A circulation from zero, with one arc in each slot for the fleet's total energy as the reserve's lower bound | Argued, not built here. It needs one efficiency for all sites. Its total counts energy that no share can hold. It lets a regional sale keep charge that the allocator takes at once, because a short commitment outranks the sale. Its solutions are vertices, in which a few sites do all the work. |
| A flow with gains, started from the greedy division | Chosen. Losses are exact for each battery, and most plans need no network. |

So the pool is not a plain lower bound. It has one rule, which follows from D1: while it is short it takes all charge, and that charge stays.
Only if the charge suffices at once does the flow choose the batteries. The allocator follows that choice through `Holding.Sold`.

Targets form a forest, so groups inside regions need only a longer list. A limit on a scope would be the bounds of one more arc.
A [capacity award](capacity-awards.md) narrows `Limits`.

## The gate

Both solvers ran the seeds 1,000,000 to 1,001,999 of `claimcheck` once. Only the seeds below 800 were read for tuning.

| | The greedy solver | The plan |
| --- | ---: | ---: |
| **Failing seeds** | **252** | **129** |
| `order_estimate_optimistic`; `order_estimate_pessimistic` | 101; 33 | 18; 32 |
| `call_short`; `call_forecast_pessimistic` | 41; 8 | 10; 5 |
| `sale_short` | 26 | 23 |
| `sale_risk_false`; `sale_risk_late`; `sale_risk_unreported` | 20; 1; 1 | 13; 1; 1 |
| `offer_refused` | 11 | 7 |
| `call_yields_to_trade`; `sale_yields_to_order` | 9; 3 | 14; 0 |
| `order_yields_to_delivered_sale`; `order_yields_needlessly` | 9; 2 | 11; 3 |
| Accepted schedules, and what they got, in MWh | 744; 564 | 753; 571 |
| What the calls and the orders got, in MWh | 442; 476 | 442; 475 |

The gain comes mostly from the estimates of orders and the forecasts of calls. The latter comes from the range that a forecast beside a raise now has, as [the review](#review) shows.
Sales are short about as often as before, although slightly more is accepted. `call_yields_to_trade` and the two kinds of a needless yield are worse, and were not traced.

| Change, in this order | Failing seeds of 0 to 399 |
| --- | ---: |
| The old solver | 47 |
| The flow behind the old readers, with the deadline for displaced shares | 49 |
| No region carries an order's power. One plan gives both the bands and the allowances while orders are overridden. A refill is placed at the end of its call. An estimate counts calls that suspend its order. These were measured only together. | 25 |
| A call's forecast counts the plan's floors | The 8 seeds of `call_short` no longer show it. All 400 were not run again. |

I expected the exact solver to give the gain by itself. It gave none: most failures were in what the model left out.

## Beside the old solver

Both solvers got the same inputs in 200 runs that followed the plan: every admission, scaled beyond what fits, and a random twentieth of the
reservations. The causes are inferred from the class of input and from the traced seeds, and were not traced for each difference.

| Result | Input | Same | Old only, or more | New only, or more | Cause |
| --- | --- | ---: | ---: | ---: | --- |
| Accepted power, within 2% | Trades alone | 254 | 0 | 15 | The flow looks ahead. |
| | With a call or a pending commitment | 153 | 6 | 29 | A contingency now covers a refill, and the flow chooses its batteries. A short pool takes a fast site's charge for good. |
| | With a raise alone | 20 | 3 | 7 | A raise forces its recharge later, but at full power. |
| A schedule is at risk | Trades alone | 5,930 | 201 | 0 | The greedy division missed a feasible one. |
| | With a call, a pending commitment or a raise | 2,199 | 222 | 11 | The same, and the two rows above |
| Orders are overridden | All | 8,504 | 58 | 1 | The sales fit without a recharge once they are divided well. |

## The three bugs

| Bug | Cause | Test |
| --- | --- | --- |
| An order yields two hours before a sale | I guessed a recharge against the order, and my script for that showed no early yield. A dump of the simulated day showed a band. An open-ended purchase order displaced the sale. The bands assumed both that the sale runs, and that this order holds every site at rest until then, although it was charging them. The flow alone gave the same band. Such an order now leaves the sites free in the plan. | `TestOrderGetsTheChargeThatASaleInTwoHoursDoesNotNeed` |
| An order withholds the charge for a raise's shares | The displaced shares had no deadline. The part that the commitment needs is now due 2 minutes before the raise, and overrides orders as a sale does. | `TestOrderYieldsToTheChargeThatReplacesTheShareOfARaisedSite` |
| An order delays a raise's charge into a sale | One floor stood for both the ramp that stops a discharge and the one that forces a recharge. The plan has both, under every target. With the first fix, in the old solver, a sale still lacked 1.1%. | `TestOrderRunsUntilItsSiteMustChargeForARaiseBeforeASale` |

## Against a linear program

| Step, for 96 random intervals on 24 sites | Lowest | Median |
| --- | ---: | ---: |
| The old solver, 50 cases | 63% | 90% |
| Shortest augmenting paths, 30 cases | 88.6% | 93.6% |
| The same with equal efficiencies, 20 cases | 96.9% | 96.9% |
| With cycles that absorb losses, 2 million steps, 12 cases | 90.8% | 95.5% |
| Those with short paths first, which was dropped | 91.3% | 96.4% |
| With 20 million steps | 96.4% | 96.9% |

One case then seemed to accept more than is possible. Its division was feasible: `glpsol` had stopped short, because the reduced costs were
below its tolerance. The test now scales the objective. Cycles are sought only in small networks, so a large fleet with unequal
efficiencies should get about the second row. That was not measured.

With 50 cases of each of the six shapes, every median is 96.9%, which is the margin. Five shapes have that as their lowest too. The 96 random
intervals have 90.4%, and 13 cases below 95%. `go test ./internal/control/capability -run Optimum -v -optimum-cases 50` repeats that.

## Mistakes on the way

- A battery at its floor lay 1e-13 Wh below it, and so counted as recharging. The flow could not use it, and an offer was refused.
- The flow moved energy into a battery while the pool was short, which the allocator would have taken. Its storage is now bounded then.
- A call's claim lasts a second longer than its energy. That second looked like a shortfall, and overrode an order.
- Exact cohorts made a day's offers take 22 s at 40,000 sites. Only the 600 strongest cohorts now have fine classes, which gave 2.7 s, both on a loaded machine.

## Time and delivery

These are the ranges of three runs of `BenchmarkDayAhead`, in seconds, on a Xeon with one core for each. Every site has a plan, and the schedule has 96 intervals.

| Computation | Greedy, 4,000 sites | Plan, 4,000 sites | Plan, 250,000 sites |
| --- | ---: | ---: | ---: |
| Acceptance | 0.12 to 0.13 | 0.10 to 0.13 | 0.63 to 0.66 |
| Refusal, with what would fit | 0.14 to 0.18 | 0.38 | 0.94 to 0.97 |
| Reservation | 0.21 to 0.25 | 0.11 | Not run |
| A day's offers beside that schedule | 0.79 to 0.84 | 2.5 to 2.6 | 4.2, once, on a loaded machine |

Those times leave out the reading of the sites. `BenchmarkRounds/admission` includes it, and takes 0.35 to 0.40 s for 250,000 equal sites without plans.
Offers and refusals are slower because each step of their search solves a flow from the start.

**Not every sale at the edge is delivered within 1%.** Of 326 sales from seed 2,000,000 on, one missed, by 2.5%. The greedy solver misses the same seed by 2.2%,
and no other of its 310. Of 100 from seed 5,000 on, an early version missed one, by 1.3%. The 1,000 that were intended take six core-hours, and were not run. Seed 5040, which was traced, is a purchase. Its large sites
were full before the end, while small ones had kept to their demand limits and still had room.

The change moved one failure into the long profiles. In `hour` seed 3 two sites lose their grid within a second, and the fleet is off its order for 3.1 s. The trace
shows late envelopes and no band. Other changes have since moved that run, and it passes at e13b95ea. One of the `market` seeds 0 to 999 fails: 460, for a sale of 2 Wh.

## What remains

- Calls and schedules shared a rank, until [dispatch could withhold a sale](withheld-sales.md).
- The ledger still times refills, the allocator has its own view of raises (`raiseYield`), and a call's forecast still starts from the present supply.
- The plan defers no pending floor for a call, so it gives only the upper end of that forecast.
- The code grew by about 1,100 lines. The old solver and its special cases were 1,170.

## Review

**The gate.** The judge did not change. The 352 of its seeds that have both a call and a raise ran again at e13b95ea, and were also judged
without the raise's part of `MaxShortfall`. Then 72 fail in place of 48, and 37 show `call_short` in place of 7. So the gate would be about
153 against 252, and `call_short` 40 against 41. The 74 ranges have a median width of 19% of their call, and the widest is all of it.
In 43 the upper end exceeds the true shortfall by over 6% of the call. The judge does not limit that width.

**Changed tests.** `Raise.Displaced` became an input of `capability`, and no test of raises in `round` failed when every raise displaced the whole share.
One now does. The scaled objective came with stricter limits, and the retargeted mutant is detected.

**A schedule could move an accepted one beyond the network.** Admission compared it with a baseline on the same slots, so both had the
shortfall, and that excused it. On 2,000 sites, 900 intervals of 1 or 2 W left an earlier regional sale 66 MW short in the plan. Such a schedule is now refused.
Orders, and sites that return or join, can still move the network's end.

**Real processes.** Each of three runs had 12 unequal sites, and sold all that fitted, in the fleet and in a region. Two sold on a6bdb883, and
upgraded the voters before the delivery. The third had a call, a raise, a stop, an order, an offline duration, a leader's crash and a cut of 15 s.
The fleet's true energy in each interval was within 25 Wh of the sum of its trades, of up to 72 kWh.

**Large inputs.** These are single runs on a loaded machine, in seconds of CPU time for 4,000 sites with plans.

| Computation | 4,090 intervals: greedy | Plan | 200 schedules in 256 regions: greedy | Plan |
| --- | ---: | ---: | ---: | ---: |
| Acceptance | 2.1 | 1.0 | 1.4 | 1.8 |
| Refusal for the last interval | 2.6 | 3.9 | 2.4 | 10.1 |
| Refusal for the energy of all intervals | 8.1 | 53.0 | | |
| Reservation | 3.3 | 3.4 | 7.5 | 7.8 |
| A day's offers | 16.3 | 24.3 | 29.9 | 34.8 |
| Peak memory, in MB | 77 | 225 | 158 | 428 |

A refusal solves about 20 flows, each with its own budget of steps. On 400 real sites, one of 2,028 intervals exceeded the API's timeout of 10 s, where a6bdb883
took 3.1 s. No other admission and no reservation runs in that time. An order's true power still followed within 50 ms. One budget for the whole search would bound it.
