# Wrong and late answers of the energy plan

These were open after [the plan](one-plan.md) replaced the greedy solver. All sites here are synthetic.

## A refusal took longer than its request's timeout

A refusal solved about 20 flows, each with its own budget of steps. `Plan.Work` now counts steps and pairs, so the bound
is deterministic. The figures are single runs of `BenchmarkLongRefusal` on a loaded machine, for intervals in both directions.

| Change, in this order | 400 sites, 2,028 intervals | 4,000 sites, 4,090 intervals |
| --- | ---: | ---: |
| None | 8.7 s; 5.7% would fit | Not run |
| After 90 million units of work, a probe has no network and ends at its first shortfall | 7.4 s; 5.7% | 14.5 s; 3.1% |
| 60 million, and then a precision of 5% | 4.7 s; 5.3% | 10.5 s; 3.0% |
| No network for the whole schedule if the budget buys fewer than four | 1.7 s; 5.3% | 5.7 s; 3.0% |

I expected the steps to be the cost, but the initial flows and the building of networks were over half of it. Ending the search at
its budget was rejected, because its first probes all fail, and it would answer 0%. A probe without a network gets no
baseline, which would excuse a shortfall that the network removes. So beside a schedule at risk, such a search does answer 0%.

## A purchase at the edge was 1 to 3% short

The demand limits were only the symptom. In both seeds the plan had lost its margin, and its limit for a large site with an
import limit was far below the true one: 3.2 against 5.2 MW in seed 5040. So the plan saw spare room there. Dispatch filled that
room, because it was cheaper than a small site's demand peak, and the last interval lacked it.

| Option | Result |
| --- | --- |
| Hold each site to its planned power | Argued. In seed 2000003 that leaves unused the real power that saves the other sites' room. |
| Drop the margin of the load in all slots | Argued. The sites would prepare less, just when the margin is gone. |
| Once the margin is lost, divide the present slot by the present load | Chosen. Seed 5040: from 1.17% to 0.00%. Seed 2000003: from 2.50% to 0.98%. |

The rest of seed 2000003 is a site whose export limit kept it from making room in the six minutes after the plan first asked for that.

## Orders and further sites moved a sale beyond the network

A network without a limit would have 5 million pairs for the longest request, in each probe of its refusal. So admission keeps
the limit, and every other solution extends the network to the last schedule or call that the initial flow leaves short. Without that,
`TestNetworkGrowsToCoverAnAcceptedSale` shows a risk of 10 MW for a sale that fits, once 250 further sites have joined.
