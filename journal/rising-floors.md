# Sales and calls beside rising floors

`claimcheck` failed about one seed in 20 after [the earlier fixes](plan-answers.md). All sites here are synthetic.

## The failures

These are the seeds 20,000 to 20,999 at aedc7887, of which 50 failed. A seed can show several kinds.

| Kind | Seeds | What was done |
| --- | ---: | --- |
| The estimate of an order | 20 | Two causes were fixed, and the answer got a label. |
| `order_yields_to_delivered_sale` | 9 | Nothing. In those that were read, the order rests for a sale that it displaces later, as D4 requires. |
| `sale_risk_false` | 8 | Nothing. The three that were read lie beside reserve that had yet to be placed. |
| `sale_short` | 5 | Fixed |
| `sale_yields_to_order` | 4 | Nothing. In seed 1014, of this kind, other regions would have to charge against an order to take over the sale's shares. |
| `call_short`, `call_yields_to_trade` | 4 | Fixed, but for seed 20781 |
| `call_forecast_pessimistic` | 2 | One was fixed. |
| `offer_refused` | 2 | Not traced |

## The causes

Each change was tried on its example seeds. Their rates were measured only together.

| Cause | Example seeds | Fix |
| --- | --- | --- |
| The plan refilled the commitment between overlapping calls, and released it a second time. | 1203, 20124, 30270 | The refill follows the last of them. |
| The refill kept charge that an earlier slot of its calls lacked, because only the last slot was checked. | 406, 30474 | Every slot with a promise is checked. |
| A call spends pending floors and the unplaced reserve, which the plan kept for a later sale. | 568, 20523 | The adverse case of admission |
| The allocator moves the share of a site that lies below its floor. | 20317, 20881 | The same |
| Shares land a few percent away from their planned sites. | 336 | The same, with 90% of the charging power |
| The margin enlarged a purchase, and that energy paid for a raise. | 20752 | The raise gets the margin too. |
| A purchase counted on the room that an announced call would make. | 30438 | It must also fit without the calls. |
| The load of a site without a forecast had no upward margin. | 920 | It has that of a forecast. |
| Trades spent energy that a raise later forced under the floors of a call. | 453, 856, 1160, 20208 | They are suspended without that energy. |
| A call's forecast left out the end of a raise. | 94, 20321, 30498 | Both ends count it. |
| Settlement divided an opposite sale of the fleet between a region's schedule and another's unserved order. | 20390 | Schedules come first. `claimcheck` uses the same function. |

A margin on the level of a raise was wrong. It took 28% from an offer that had hours to charge, because the doubt is about time and not about the level.

## Estimates

Of 744 recorded estimates, 35 were wrong. That set has all of the seeds 0 to 1,399, and 20 failing seeds of the table above.

| Variant, by itself | Optimistic | Pessimistic |
| --- | ---: | ---: |
| None | 20 | 15 |
| A discharge yields to no purchase. Chosen. | 20 | 14 |
| Before a purchase the sites charge as they plan. Chosen. | 17 | 16 |
| They also discharge nothing | 16 | 19 |
| The first division, without a network | 16 | 18 |
| The sales keep no margin | 26 | 14 |
| An order may spend what the sale that it displaces would | 23 | 13 |

Most variants only trade one error for the other. A range over four of them would have held about a third of the wrong outcomes. So the answer
has the label `approximate`, and no range. `claimcheck` ignores that label. Nearly all of its orders have other claims beside them, and so get it.
The first label left out orders that drain their sites, and those of sites with plans. Seeds 40024 and 40066 showed that.

## Result

`go test ./internal/simulation/claimcheck -run 'TestSeeds$' -v -timeout 0 -seed 40000 -seeds 500` gives the second row.

| Seeds | Failing before | Failing after | Short sales | Calls short of their forecast | Wrong estimates | Accepted MWh |
| --- | ---: | ---: | --- | --- | --- | --- |
| 30,000 to 30,499, before the fixes that name them | 27 | 26 | 3 of 307; 3 of 309 | 0; 0 | 12; 11 | 191; 189 |
| 40,000 to 40,499, on which only the label was tuned | 26 | 19 | 2 of 275; 1 of 266 | 2 of 227; 0 | 11 of 234; 11 of 235 | 171; 169 |
| 50,000 to 50,499, on which nothing was tuned | Not run | 15 | 0 of 311 | 1 of 221 | 6 of 228, all labelled | 183 |

The first row was a surprise: fixes for over 20 traced seeds left the rate as it was, because nearly every seed has a cause of its own.
The counts are too small to show a lower rate of short sales. Seeds 756, 1242, 1276 and 40208 are still short, by 1 to 12%.
