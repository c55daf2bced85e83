# Limits on the power of a scope

A feeder's limit must hold while its sites cannot be reached, and the fleet must still be able to use all of it.
[The manual](../docs/power-limits.md) has the result.

## Options

| Option | Verdict |
| --- | --- |
| The dispatcher caps the sum of the setpoints | Recharges, peak shaving and fallback follow no setpoint, and a silent site keeps its last one. |
| A fixed part for each site, by rated power | Safe without any protocol, but the parts of empty or stopped sites are lost. |
| Allowances as escrow, moved when an order needs them | Each order would wait for lower, confirm and raise: three commits and a measurement. |
| **Allowances as escrow, placed ahead by usable power** | Chosen. An order takes one commit, as without a limit. |
| Each envelope carries the site's part of every step | Up to 4,032 values for each site and each move. One end time and one fallback value suffice. |

The log, and not the planner, enforces the bound: it saves a grant only as far as the counted allowances leave room. So a new leader needs
no knowledge beyond the state.

## The model

An exhaustive model has two sites, one limit with a default and a step down, delayed messages, a late inverter, restarts and recoveries.
It passes 21,600,951 states, and 922,489 with a controller of an earlier release. Each of 16 weaker forms has a counterexample. It has one faulty site,
because two were too large, and no clocks or nested limits. The rules that the first design lacked:

- A confirmation needs the measured power, and also the timeout of the running command, to fit.
- No command outlasts its allowance, not even a recharge.
- An expiry lowers the saved allowance too, or the next renewal revives it.
- The fallback allowances must fit every remaining step, and not only the default.
- A restarted controller must know that it had an allowance, so it keeps a synced marker.

## Wrong guesses

- One grant that joins all unconfirmed ones seemed enough. A high grant that ends soon and a low one that ends late then join to a high one
  that ends late, and an enforced limit showed an excess again. The property test found it. A row now keeps one grant for each end.
- The due moves between groups were reordered after the allowances within an entry, and the limits missed them.
- A retired site seemed to need no row in a later limit. On real processes one delivered its offline part of 102 kW, uncounted, under a new limit of 20 kW.
  It now counts at its rated power until it is released. A grant that ends with the timetable would not do, because the site then shaves peaks without an allowance.
- A retired site whose setpoints had ended, and a site that had left the scope without contact, still had no row in a later limit, although both shave
  peaks and recharge. Both now count at their rated power. A site's record keeps the paths that it left without a lease until its next renewal,
  and the release of a retired site, which so holds for later limits too. The simulation's checker no longer omits any retired site.
- A recovery counted retired sites at their rated power too, and they can never confirm. No lost entry can have raised their allowances.

## Costs

A fleet without a limit has no rows. An envelope has one more pointer, and a round checks one length. A division takes 1.8 µs for each site
on a loaded Xeon, and runs each second and at each significant status. It is not sliced, so one limit on a large fleet pauses 10 µs for each site between divisions.

## Changed checks

- Both checkers narrow a site's possible power to its applied allowance. That alone would accept a center that grants too little. So the
  simulation also requires 95% of each limit to be granted after the faults, and `verify` requires 95% to be used 2 s after an order.
- Both count only the reserve that can pass a limit as spare energy, as for a stop.
- `verify` counts toward a call's sure supply only what a site's limits leave it beside their silent sites. It had blamed an earlier sale for a call
  that a later, pending limit left short.
- The check of offline parts no longer counts a released part that began after the duration of every envelope that had it.

## Open

- Two of the first 350 seeds of `limits`, before that profile had nested groups, delivered 10% and 14% too much of a call, to catch up on energy that offline parts had delivered in an outage of the center.
  In the first, the correction is withdrawn when its site is retired. In the second, the new leader makes none. The limits had ended by then.
  Neither recurs in the first 200 seeds of the present profile. A script reproduces a new leader that makes no correction: if all voters go down before a call's first
  checkpoint, it inherits no registers, counts nothing for the outage, and extends the call by the most that it may. A call of 70 s then delivers 8.1% too much,
  and 1.6% if the outage begins 10 s after its start. A fix needs a checkpoint from before the start. A script that retires a region after the outage did not reproduce the first seed.
- Seeds 119 and 179 of `limits` fail the check of stops. In 179, a site has a stop when a group that it is not in is stopped. The checker ignores
  the stops of a pending move's next group, which is the likely cause.
- Seed 90 of `limits` misses a region's target for 13 s, beside a group's order, a call and a recharge. It has no limit at that time.
- Admission could let the sites of a limit take turns, with one more level in its network.
