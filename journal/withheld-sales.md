# Ranking calls above schedules

**Problem.** D1 ranks a call above a schedule, but a schedule ran on even if a call that was announced later needed its energy.
In `claimcheck` seed 406, two calls lacked 486 kWh, and nothing without the trades.

## Options

| Option | Verdict |
| --- | --- |
| A further rank in the flow | Argued, not built. No battery runs against its target, so the flow can stop a sale, but cannot charge in its time. Seed 406 needs that charge. |
| A second band for each site, below that for orders | Argued, not built. It repeats the bands, the recharge against orders and their search, one rank higher. |
| Remove the withheld part from the position | Chosen. A bisection finds the latest start. Every reader of the plan then works unchanged, and dispatch gets no target. |

Only the leader holds the withholdings. The first version resumed a sale for a moment after a failover, so a new leader now continues them from the saved risks.
An order with `take_sold_energy` still takes a call's energy, as its documentation says.

I expected that change to fix seed 406. The calls still lacked 88 kWh, for the first of these causes.

## Further causes

| Seed | Cause | Fix |
| --- | --- | --- |
| 406 | At the end of a call, the pool placed the refill in charge that the first division had failed to use. The flow could not take it back, so the call looked short, and that excused the sale. | The flow up to the end of a short call is solved before the refill is placed. |
| 646 | A withholding ended when its call began. The call's own suspension does not foresee the floors of a raise. | Beside a raise, an active call withholds too. |
| 775 | The plan took an overdue refill to reach its floor from any charge, so an order kept the sites at rest before it. | The refill counts only with what it can charge in its slots. |
| 860, 1386 | The plan released shares for the 3% margin of a call, which the ledger never does. Each reservation let a signal spend that margin again. | An active call releases no margin. Limiting it to the rest of the call only halved the loss. |
| 304, 876, 1011 | Admission assumed that a raise stops a call, and so keeps its charge for a later sale. The call defers the raise and spends that charge. | A sale must also fit if the call defers every raise. |

## Result

These are the seeds 0 to 1,399, from which the causes were traced. The second column also has the bounded search for a refusal.

    go test ./internal/simulation/claimcheck -run TestSeeds -v -timeout 0 -seeds 1400

| Failing seeds | 08384416 | After |
| --- | ---: | ---: |
| All kinds | 79 | 70 |
| `call_yields_to_trade` | 7 | 3 |
| `sale_short`, of about 840 sales | 15 | 9 |
| `sale_yields_to_order` | 2 | 3 |
| `sale_risk_false` | 7 | 6 |
| Accepted schedules, in MWh | 576.1 | 574.9 |
| Delivered to calls, in MWh | 316.7 | 317.4 |

## What remains

- 1089: a raise that arrives during a call. A forced floor jumps to its target, and the plan has a ramp, so the sale seems to cost the call nothing.
- 1203: a site without a forecast counts at its export limit alone. Its energy looks useless to the call, and an order gets it. 1160 lacks 7% for an untraced cause.
- 322, 920 and 1242 are purchases at the edge. 336, 568, 873 and 1276 are sales that lack 1 to 9%.
- 756 and 1361: a purchase of the fleet cancels a region's sale, and an order or a signal has emptied the sites by then.
