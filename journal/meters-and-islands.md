# Building meters, replaced batteries and islands

## Meters

The SunSpec driver read no meter, so a tariff gave a demand limit of 0 W and the battery never moved.

- The meter models state no sign for `W`. With the wrong one, the battery's own power counts twice as load and the demand limit
  runs away. The setting therefore has no default.
- Load is the sum of two instruments. A meter that lags shows each step of the battery as load, which asks for another step. The site
  takes a new load only while its power is steady, or after 4 s. A filter would have delayed every real peak (reasoned only).
- The first version flagged every reading of a site without a meter. That would have shown a fault at every existing site, and
  dropped its readings from the count of covered time. Only a lost meter has the flag now.
- A meter with its own unit ID has its own connection, so that its timeouts do not close the inverter's.

In `TestSiteSavesOnItsTariffUntilItLosesItsMeter` the reported savings are within 2% of those that the server computes itself.

The rule of the steady power and the separate connection were later [replaced](untrusted-meters.md).

## Replaced batteries

The gateway closed the session of a battery that was larger than registered. It now validates against the stated ratings and then
limits the status to the registered ones, so a site still cannot enlarge the fleet's totals. For a smaller battery, the installed
capacity could have been ledger state. It changes with every percent of health, so the leader instead attaches it to the few
requests that it can refuse. A commitment is still checked against registered capacities; one that needs more stays pending.

## Islands

| Option for the simulated battery | Outcome |
| --- | --- |
| It carries the load down to a reserve register (reasoned only) | The battery would keep the floor, so no check of the controller could fail (S1). |
| It carries the load under a command with a timeout | Chosen. Backup starts up to 2 s late, and ends 4 s after a controller dies. |

The site releases its share 50 s after its last envelope. The 35 s of L3 are not enough, because the center may have saved
renewals that never arrived. The release lasts until the grid returns. Otherwise a reconnect during a split would restore the
share, and switch off the building.

`scenarios/blackout.yaml`, one run with 4,000 sites: 1,200 lose grid and network, and 140 more only the grid. No violation, and the
reserve that could reach the grid stayed at or above 618 MWh of 600 MWh. The order of 100 MW was 28 MW short for 21 s, until the
leases ended, because the center cannot tell this from a network cut.

In that run no site reached its client's reserve, so none refilled. In a second one, 1,200 sites with a tariff started at their
reserves, and refilled at the import that their plans had set before the blackout, plus at most 4.3% of rated power. That blackout
was short. After a long one the planner would have raised the demand limit to reach the floor at once, so it now plans a refilling
site from its present charge.

At first the allocator treated a refilling site as unable to hold a share. In one of 3,000 seeds of the deterministic simulation, a
site without room under its demand limit then kept the commitment in deficit. The commitment outranks demand limits (D1), so a
refilling site now charges for it like any other, and that seed passes.
