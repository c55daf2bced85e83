# Late renewals at 250,000 real sites

## Problem

[Three runs](real-sites-250000.md#three-runs-on-16-cores) failed with 167, 362 and 1,145 late renewals. A renewal normally arrives after 4 or 6 s, because it travels with a Receipt, and is
late after 9.65 s. So a site's path may stall for 3.6 s.

## Causes

The first guesses were the sweep of renewals and the read-back of readings. The nodes' logs and `vmstat` show neither. A report keeps only its first violations, in the order of the sites, so
the counts of the rows are unknown.

| Seed, time | Evidence |
| --- | --- |
| 12, 169 s | One site process, at the time of the run's last stall of one |
| 12, 427 s | A gateway machine lost 62% of its time to its host. At 422.7 s the voters gave up its three gateways, and all other gateways went from about 35% to 53% of their machines with the handshakes. |
| 13, 245 s | Two sites. A gateway machine lost 54% of its time. No log names their node. |
| 13, 441 to 457 s | The return of 75,000 sites saturated every gateway, one of them on a machine that lost half of its time |
| 13, 605 s | The voters gave up a gateway on that machine at 603.1 s |
| 14, 626 s | A gateway machine lost 62% of its time. The voters gave up two of its gateways at 624 s, and all three then handed over their sites as slow. |

A stall alone does not make a renewal late. In the simulation with the sweep and an order each second, the longest gap of about 3,200 was:

| Pause | None | 1 s | 2 s | 3 s | 3.4 s |
| --- | --- | --- | --- | --- | --- |
| Of sites | 6.0 | 6.7 | 7.6 | 8.6 | 8.8 |
| Of a gateway | 6.0 | 6.7 | 6.5 | 7.3 | 7.6 |
| Of the leader | 6.0 | 6.0 | 6.0 | 6.5 | 6.9 |

Handshakes cost nothing there. In the real runs, a stall of 0.8 s started 12,000 of them for each gateway, on machines that were already short of CPU time.

## Changes

**A node with many sites may be silent for longer.** The limit rises from 0.7 s at 5,000 sites to 3 s at 12,000, which a busy node already had. The leader still moves the orders of its
sites to others after 0.6 s. With 36,000 real sites on three gateways and two cores, one of them was stopped for 2.5 s. Before, the voters gave it up in all three runs, and one run had 58 late
renewals. With this change and the next, they gave it up in none of three, and no renewal was late. The scenario is `benchmarks/stall-36000.yaml`. The cost is that the sites of a large node that has really frozen take new orders up to 2.3 s later.

**A site of a large fleet keeps the session of a late node** while it searches for another, and [returns from a cut without a handshake](returning-sites.md#no-handshake-before-the-lease).

**A starved leader hands over.** A later run, at 626212cd, had 17,878 late renewals and all of its orders above 1 s while the leader's host withheld 33 to 48% of its time, for 20 s. The followers
were idle. The leader's stalls were tens of milliseconds each, so the rule for [slow nodes](slow-nodes-and-zones.md) saw a normal round trip.

| Signal for a handover | Outcome |
| --- | --- |
| The leader's overload alone | Reasoned only. A load that is too large for any voter would add a takeover every few seconds. |
| Its time in the run queue | Reasoned only. Its own goroutines cause that too. |
| Overload, and more steal time than a follower | Chosen. Steal time is divided by the requested time, because an idle follower requests less. |

A limit of a cgroup or another process on the same cores is not detected.

## The other violations

The histories of these runs were not kept, so none of these causes is proven.

| Run | Violation | Finding |
| --- | --- | --- |
| Seed 13 | One site with 334 of 335 readings | The read-back fetched a missing live status after the readings, and had no retries left. It now fetches it first. |
| 626212cd | Three of tracking, 3.7 GW below each target for a lease | The cut fell into a step of 33 GW. The overshoot of 5.4 GW before it and this error add up to the region's part, as if 60% of the acknowledgements and the other confirmations were lost. That is a [known limit](../docs/limits.md#power-without-contact). But the checker looked for steps at the cut's first mark, about 0.9 s earlier. It now dates the cut by the last envelope, which also refuses a step at that mark. |
| Seed 13, 403 s | 4% below the target during the cut | Not traced. It has the same form. |
| Seed 13, 438 s | 4% below the target for 5.4 s | The returning sites had saturated the gateways |
| Seed 14, 359 s | 3% below the target for 6.3 s | Not traced. It began 4 s after a crash, and ended after the election that the restarted voter forced. One gateway machine and five site machines lost 35 to 55% of their time. |
