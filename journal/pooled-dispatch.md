# Moving only the sites that a step needs

## Problem

Every large order moved nearly every site. At 250,000 sites that is 40 ms of planning, 19 ms of coding and applying, at least
139 ms of packets, and an acknowledgement from each site. A regulation signal doubled each site's traffic.

## Design

`Split` still computes each site's proportional part. The parts below a block size then form a pool, which goes to few sites
([rules](../docs/allocation.md#which-sites-move)). Every kind of target passes through `Split`, so the first order, durations,
signals, schedules and regional orders need no case of their own. The division each minute uses the same function, and keeps
what the sites have. A held order therefore has nothing to move, also after a failover or an upgrade.

Without plans, sales and calls, a split scans 12 bytes for each site, and reads the inputs of only the sites that run or that
the step may need. If those do not suffice, it repeats with all.
