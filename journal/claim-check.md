# A check of the energy planning that holds no model of it

## The problem

Seven partial models of the same energy decide admission, shares, charging and forecasts, and each test of `round` fixes one
case. A replacement of the solver needs a measure that favors neither version. `dst` cannot give it: a simulated hour costs
25 s, and it checks no forecast. Its `tracking` oracle is itself a model of the rules.

## Options

| Evidence that an order or a sale could have had more | Result |
| --- | --- |
| An optimal plan as the oracle | Not built. It would be a second planner, and would favor a replacement of the same form. |
| A change of the recorded run: a site gives the missing power, and every later power under a target stays | Kept. It is cheap and sound, but cannot move a later sale to other sites, so it finds little. |
| A second run of the product, without the lower trades, or with `take_sold_energy` on the order | Kept. The product itself shows that a better outcome exists. It runs only after a shortfall. |

The sites are ideal and report every 2 s, and the leader runs through its exported methods only. A seed of three hours takes
1.3 core-seconds, of which the sites' planner takes about a third. No draw depends on an answer, so two planners get the same requests, except
that a sale is sized by their own offer. [The manual](../docs/simulation.md#energy-over-hours) defines each failure.

## The greedy solver

[One plan](one-plan.md#the-gate) has the rates of its replacement.
At a90cd2f1, 120 of the first 1,000 seeds fail. The center accepted 414.0 MWh of schedules, and delivered 325.4 MWh of
them, 232.6 MWh of calls and 258.0 MWh of orders. Orders and higher claims displaced most of the rest.

| Kind | Checks | Failing seeds | An example that was read |
| --- | ---: | ---: | --- |
| `order_estimate_optimistic` | 519 | 49 | A charging order is called complete, although a running call suspends it. |
| `order_estimate_pessimistic` | 519 | 21 | An estimate of 12 ms for an order that runs for half an hour beside a refill. |
| `call_short` | 477 | 14 | 3: a raise takes the released energy, and the forecast stays at zero. |
| `sale_short` | 617 | 12 | 272: a later order takes the energy that the sale needs beside a call. |
| `order_yields_to_delivered_sale` | 371 | 8 | 842: an order rests for 27 minutes to keep energy for a sale that it displaces. |
| `sale_risk_false` | 68 | 8 | |
| `offer_refused` | 848 | 6 | 576: 99.5% of what would fit is refused, and now 96.5% of that would. |
| `call_yields_to_trade` | 162 | 5 | 406: two announced calls lack 489 kWh, and nothing without the earlier sale and order. |
| `call_forecast_pessimistic` | 458 | 4 | |
| `sale_yields_to_order` | 54 | 2 | 565: an order goes on beside a call, and the refill then takes the sale's charging time. |
| `order_yields_needlessly` | 772 | 1 | 842 |
| `sale_risk_late` | 34 | 1 | |

No seed failed another kind.

## Errors of the check

The traces of about 30 failing seeds were read. These failures were the check's own:

- The second run ended the lower trades when the claim was accepted. An order then got the blame for energy that it had spent
  before a later call was known. They now end after the last higher request, and the claim's whole rank must gain.
- A call and a regional sale both got the same power. The call now takes it first, as in settlement. The first correction
  then took power from a sale that a fleet order includes, which failed 6 of 600 seeds.
- An estimate of less than the order's power was compared step by step, although the order runs faster and ends sooner. It is now compared by energy.
- An order or a purchase that a forced recharge exceeds counted as delivered, so a true warning looked false.
- A call began, or shares rose, between an offer and its sale. Requests now avoid those instants.

With requests in random order, 0 of 218 sales were short without a later higher claim, because most had one. In 60% of the
seeds the requests now descend by rank, which gave 6 of 380.

## Planted faults

Each fault was compiled in by itself. The first eight ran on 80 seeds, of which 7 failed without a fault, with raises of 35 to 75%.

| Fault | Failing seeds | Kind that shows it |
| --- | ---: | --- |
| Orders take sold energy | 13 | `sale_short` 6, from 1 |
| Every schedule is accepted | 17 | `sale_short` 11 |
| Site plans ignore sold energy | 13 | `sale_short` 6 |
| No risk is saved | 11 | `sale_risk_unreported` 4 |
| Calls are never forecast short | 8 | `call_short` 2, from 1 |
| Plans exceed their demand limits | 21 | `demand_limit_exceeded` 16 |
| Targets leave a fifth of each battery | 58 | `order_yields_needlessly` 16, and six others |
| A margin of 25% | 9 | Accepted energy falls from 39.4 to 31.3 MWh |
| A raise is forced only at its deadline (150 seeds, 20 without) | 24 | `raise_late` 7 |
| A refill never overrides orders (the same) | 21 | `refill_late` 1 |

Four weaker faults were not detected in 120 to 300 seeds: two that delay a raise's charging by 10 and 20 minutes, and two that
shorten a refill's margin. Raises then reached only 75%, which most sites already held, so they now reach 88%. The check of refills stays
weak, because few seeds have an order across a refill's deadline.

## What it does not cover

Cuts, silent sites, failovers, `overlapping` accounting, loads that differ from their forecast, and horizons beyond three hours.
It does not check whether a contingency is restored from energy that an order needs.
