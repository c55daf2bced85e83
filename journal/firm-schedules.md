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
schedule does that now. docs/trading.md has the final figures.

The last run, at 81f5841, used 1,000 new seeds from 3000 and failed 4: 3175, 3590, 3759, 3861. In 3175, 3590 and 3759 the load
of the largest site, which has a meter limit, moved 10 to 20% from its earlier level. The rest were not traced. The
simulation holds at most 32 sites, and these runs had no churn. One live run had it: 4,000 very unequal sites in 40
processes, with batteries of 5 to 18 minutes, no tariffs, 2% churn and a leader kill. A 3-minute schedule at 98.6% of
what would fit had an error energy of 0.13%.
