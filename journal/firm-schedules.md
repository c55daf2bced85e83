# Accepting and escrowing schedules

**Problem.** An order for 500 kW at 09:50 delivered nothing, because the plans had sold the energy at 09:45. An order
for 500 MW was accepted on a 10 MW fleet. D4 asks that a schedule is accepted only if it can be delivered.

## Deciding what fits

| Option | Verdict |
| --- | --- |
| One pooled battery | Wrong for unequal sites: two sites that can hold 190 kW for an hour look like 450 kW. |
| A linear program | Exact, but glpsol takes about 0.7 s for 24 sites and 96 intervals. It is only the reference. |
| Simulate forward, and give each target to the sites that can last longest | Chosen. Linear in sites times slots. |

Between sales a site may charge or discharge, so the solver keeps the range of charge that it can reach. It stores one
level for each target and slot, from which any site's power follows. A backward pass over one site then gives the
charge that it must have at each time. Dispatch gets that as an allowed range of power, and the planner as floors.

A first comparison put a charge block at a median of 86% of the optimum. The guess that the solver was at fault was
wrong: the program wasted energy by running sites against each other. Without that, it is 97%, which is the margin.
Schedules with both directions do lose more. Weighing sites by rating^(1-a) times capacity^a gave these medians of 20:

| a for discharge, charge | Two peaks | Cycle | 96 random intervals | Charge block |
| --- | --- | --- | --- | --- |
| 0, 0 | 0.962 | 0.883 | 0.896 | 0.969 |
| 0.5, 0.5 | 0.966 | 0.888 | 0.898 | 0.969 |
| 1, 1 | 0.961 | 0.914 | 0.900 | 0.969 |
| 0, 1 (chosen, before a discharge only) | 0.962 | 0.933 | 0.895 | 0.969 |
| 0, 2 | 0.962 | 0.934 | 0.815 | 0.902 |
| Best of eight for each case | 0.969 | 0.942 | 0.904 | 0.969 |

No fixed weight reaches 95% on mixed schedules. That needs a look ahead, which was not built.

The figure for a single interval is a sum over sites. Beside an earlier schedule, 39 of 1,560 were more than 3% above
what is accepted, mostly where a region and the fleet overlap. A search for each interval would be too slow, so only
the whole window is searched. Plain bisection took 16 s for a query and 10.5 s for a refusal at 40,000 sites. Cached
limits, checkpoints and a first search on a 500-site sample brought that to 4.5 s and 2.1 s. They were timed only together.

## Two traders

The check is too slow for the state machine, and needs forecasts that only the leader has. So the leader checks outside
its lock, one request at a time, and the entry carries the verdict with the revision of the schedules that it saw. The
state machine returns a request with an older revision to the queue.

## Delivering at the edge

Each simulated run sells what a refusal says would fit, on 12 very unequal sites. Failures are errors above 1%.

| Failures | Cause | Change |
| --- | --- | --- |
| 11 of 38 | A sold charge filled the sites without a demand limit first. Loads missed their forecasts at sites with meter limits. | Demand limits give way before allowances do. Loads have a 10% margin. |
| 3 of 100 | Restoring the contingency took the room of a sold charge. Plans spent the margin, because it ranked below demand limits. | The escrow bounds each floor. The margin outranks demand limits. |
| 1 of 150 | A pending commitment was assigned to a site that may not export, and so holds no share. | It is assigned by room for shares. |
| 2 in a run that was stopped early | Sites made room at the last moment and at full power, and then the forecast changed. | They prepare at 80% of their power. |
| 3 in a run that was stopped early | The solver failed from a state that its own earlier solution had permitted. | The escrow keeps the last division that fitted. |

A test on real processes found that the state machine ignored the risks that the leader proposed, so the alarm never
rose. The tracking check found that sites exported at full power to make room for an ordinary charge order. Only a
schedule does that now. The last section has the final figures.

The last run, at 81f5841, used 1,000 new seeds from 3000 and failed 4: 3175, 3590, 3759, 3861. In 3175, 3590 and 3759 the load
of the largest site, which has a meter limit, moved 10 to 20% from its earlier level. The rest were not traced. The
simulation holds at most 32 sites, and these runs had no churn. One live run had it: 4,000 very unequal sites in 40
processes, with batteries of 5 to 18 minutes, no tariffs, 2% churn and a leader kill. A 3-minute schedule at 98.6% of
what would fit had an error energy of 0.13%.

## From acceptance to delivery

Every 5 s, or less often for a large fleet with long schedules, the leader divides all sales among the sites again.
Each site's plan charges for its part when that is cheapest, and dispatch lets no plan spend it. Before a sold charge,
sites discharge to make room. `zephra sites plan SITE` shows the next 24 hours, with the charge that sales need.

| Event | Effect on an accepted schedule |
| --- | --- |
| A contingency must be restored | None. It takes only what no schedule needs. |
| Sites are lost, a floor or the commitment rises, or a rebalance moves shares | The change happens, and may put the schedule at risk. |
| A standby call | The call comes first. |
| An order or a signal | It is delivered, even from sold energy. An order's answer names each schedule that would fall short. |

The critical alarm `schedule_at_risk` rises when the reachable sites cannot deliver a schedule even without the margin.
It names the time and the missing power. An amendment that leaves no larger shortfall is always accepted.

Sites know the next three changes of target within 30 s, and follow them without contact until their leases end.

## How firm it is

These figures are from a shared 32-core AMD EPYC machine.

**Delivery.** Of 1,000 simulated schedules at the very edge of what is accepted, 996 were delivered within 1% of their
energy, and the worst missed 2.3%. Each ran on 12 very unequal sites with tariffs, noisy loads, price spikes and a
leader crash, but without churn. Most misses came from a load that left its margin at the largest site.
`go test ./internal/simulation/dst -run AtTheEdge -v -edge-seeds 1000 -timeout 1h` runs this experiment.

**Capability.** The table gives the accepted power as a percentage of a linear program's optimum, for 50 fleets of 24
sites with meter limits. The margin caps it at 97%. **Schedules that recharge between sales often miss the aim of 95%.**
`go test ./internal/control/capability -run Optimum -v -optimum-cases 50` needs `glpsol`. With `-optimum-transfers`,
the optimum may also run sites against each other, and so waste energy in order to absorb more.

| Schedule | Median | Lowest | Median with transfers |
| --- | --- | --- | --- |
| Discharge, constant or uneven | 97% | 96% | 97% |
| Constant charge | 97% | 96% | 88% |
| Two peaks with a short gap | 97% | 86% | 95% |
| Discharge, charge and discharge | 94% | 84% | 94% |
| 96 random intervals in both directions | 90% | 63% | 88% |

**Time.** The table gives the median of three computations for 96 intervals on one core, from
`go test ./internal/control/capability -run none -bench .`. They hold no lock that an order needs. On an overloaded
machine, `zephra capability` took 1.5 to 3.4 s at 4,000 sites.

| Computation | 4,000 sites | 40,000 sites |
| --- | --- | --- |
| Capability | 0.64 s | 4.4 s |
| The longest duration, in addition | 0.24 s | 1.4 s |
| Acceptance | 0.13 s | 1.4 s |
| Refusal, with what would fit | 0.29 s | 2.0 s |
| An order's estimate, after it is saved | 3 ms | 53 ms |
