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
`TestPurchaseIsDeliveredAfterTheLossOfItsMargin` scripts the cause on three sites, and is 6.6% short without the fix. It replaces the test of the two seeds.

Of the 1,000 sales at the edge that were intended, 663 ran, from seed 3,000,000 on, at about 20 s of a core each. All were within 1%: the median error was 0.004%, the p99 0.034% and the
highest 0.152%. That build was ceec0816 with an early version of 1973f6a3. `go test ./internal/simulation/dst -run SchedulesAtTheEdge -v -timeout 0 -seed 3000000 -edge-seeds 1000` runs all of them.

## Orders and further sites moved a sale beyond the network

A network without a limit would have 5 million pairs for the longest request, in each probe of its refusal. So admission keeps
the limit, and every other solution extends the network to the last schedule or call that the initial flow leaves short. Without that,
`TestNetworkGrowsToCoverAnAcceptedSale` shows a risk of 10 MW for a sale that fits, once 250 further sites have joined.

## Estimates of orders

The counts are the failures of `order_estimate_optimistic` and `order_estimate_pessimistic` in `claimcheck`, whose rules did not change.

| Seeds | Estimates | Before | After |
| --- | ---: | ---: | ---: |
| 0 to 1,999, which were read for the fixes | 984 | 42 | 24, before the last two fixes |
| 10,000 to 11,499, which were not | 679 | 44 (16 optimistic) | 26 (13 optimistic) |
| 20,000 to 20,499, which were not, and with the other changes up to c74d0444 | 221; then 233 | 18 | 11 |

| Cause | Example seeds | Fix |
| --- | --- | --- |
| An order that displaces a schedule freed its energy in the estimate, but dispatch keeps that until the displacement. | 295, 842, 902 | The search serves the real claims up to its end, and the firm ones after it. It also checks the ends of each displacement. |
| The reverse: a sale that another order displaces still spent its energy. | 271, 593 | The same, with the other orders up to their own unsold ends |
| A site without a forecast lost its load after 15 minutes, and with it the room under its export limit. | 163, 947 | It keeps that load under the order. |
| An active call got a margin, which no band keeps without a promise. | 673, 1145, 1202 | No margin then |
| A region's order got the shortfall of the fleet's order. | 453, 851 | It gets only what exceeds that order. |
| A raise's floor was that of the end of a slot, and stayed for 10 s after the raise. | 102, 905 | 32 slots for the ramp, and no shortfall in those 10 s |

The fixes were measured only together. Two guesses failed. With the other orders at their full time, they spent sold energy in the model, and the
estimate was seconds (seed 266). Without the search on resting orders beside a recharge, three pessimistic estimates became right, and three right ones optimistic.

Most of the remaining failures are of two kinds. If the sales have lost their margin, or need a recharge, the estimate ends at once, although the bands leave
some sites free (seeds 829 and 10512). And the plan divides an order perfectly, whereas dispatch follows costs and the allocator takes any unsold charge (929 and 1397).
A future purchase order also counts on discharges that the sites' plans later drop. Leaving those out made two such estimates right and one pessimistic, so it stays.

An estimate beside a schedule of 2,028 intervals on 100 sites took 167 million units of work, and held up the answers to later orders. With a limit it takes 82 million.

## What a refusal said would fit was refused

All six seeds of `offer_refused` among 0 to 1,399 resubmit a small schedule beside one that needs nearly all the time to charge. I took them to lose a second or two of the fleet's
charging, which is several percent of the small one. The percentage must now also fit 5 s later, which costs one more flow. Five of the six seeds now pass, and 548 does not.

## Fleets with pools and cohorts

`claimcheck` had at most 9 sites, so it reached neither pooled dispatch nor sums of sites. With `-sites 260`, 2 of the seeds 0 to 39 fail, and with `-sites 700`, 1 of the seeds
100 to 123. One is an optimistic estimate, and two are `order_yields_to_delivered_sale`. Those counts are too small to show a rate that differs from the small fleets'.
A band stops a small site soon after an order starts, with and without pools, so `TestPooledOrderLastsForItsEstimateAndLeavesTheSoldEnergy` looks for the pool in the first seconds.

`order_yields_to_delivered_sale` is the next most frequent kind after the estimates. In seeds 842 and 1183 the order rests for a sale that it displaces later. D4 requires that,
because the order can be cancelled, so neither the product nor the check changed. The short sales among 0 to 1,399 were read, and have at least five different causes. None was fixed here.

## A day's offers

The block of a day beside a schedule of 96 intervals took 22 probes, 10 of them with a network. These are seconds of `BenchmarkDayAhead/offers/4000` on a loaded machine. Each row but the
first two alternated three times with a6bdb883, whose time moved with the load.

| Change, in this order | Time | a6bdb883 |
| --- | ---: | ---: |
| None | 2.4 | 0.96 |
| One network above the edge, whose missing energy locates it, and one to confirm | 1.27 | |
| The same extrapolation starts the search without a network | 1.00 to 1.06 | 0.71 to 0.77 |
| A search reads an edge's other node before its arc | 0.90 to 0.99 | 0.75 to 0.79 |
| One probe without a network in place of that search | 0.83 to 0.89 | 0.66 to 0.69 |
| The searches of a large network grow by more than a factor of 2 | 0.72 to 0.78 | 0.65 to 0.68 |

Offering only what fits without a network would be faster, but 1 to 2% less here, and it would miss what the network gains beside regional sales. The extrapolation helps less if power limits the block, or if no
network is needed. In 120 random searches on 220 sites it saved 13% of the work, and each result was within 0.6% of the bisection's:
`go test ./internal/control/capability -run Extrapolated -v -block-cases 60`.
