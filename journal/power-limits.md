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
- The envelope's ranges seemed to bound a controller of a6bdb883. It counts at its rated power, so a lower limit leaves it no charge, and it takes a range without charge
  for no bound on its recharge. Four such processes below their floors charged 1.2 MW under a limit of 240 kW. The range now keeps 1 W of charge, and they charge 6 kW.
  Its import and export limits still outrank the range. An envelope without them would let it overload its own connection in the direction that has no limit.

## Costs

A fleet without a limit has no rows. An envelope has one more pointer, and a round checks one length. A division takes 1.8 µs for each site
on a loaded Xeon, and runs each second and at each significant status. A limit on a large fleet is [sliced](large-limits.md), and pauses 10 µs for each site between divisions.

## Changed checks

- Both checkers narrow a site's possible power to its applied allowance. That alone would accept a center that grants too little. So the
  simulation also requires 95% of each limit to be granted after the faults, and `verify` requires 95% to be used 2 s after an order.
- Both count only the reserve that can pass a limit as spare energy, as for a stop.
- `verify` counts toward a call's sure supply only what a site's limits leave it beside their silent sites. It had blamed an earlier sale for a call
  that a later, pending limit left short.
- The check of offline parts no longer counts a released part that began after the duration of every envelope that had it.
- The check of stops includes the next group of a pending move, as the manual does. It had reported that stop as an error in seeds 119 and 179 of `limits`,
  and would have accepted its absence.

## Open

- Seed 90 of `limits` misses a region's target for 13 s, beside a group's order, a call and a recharge. It has no limit at that time.
  It was not traced: it passes at 7b1a0d34, 86f3528f, 0f47e11c and 8a2ccdef, and so do the first 200 seeds since.
- Admission could let the sites of a limit take turns, with one more level in its network.
