# Runs of large fleets after the work on overload

## Problem

At 22c6357, power left its target without a fault at 100,000 sites, and 250,000 sites collapsed. Fixes were made on one
shared machine, so each had to be confirmed on separate machines. Every row is one run on the reference link. The histories
were too large to keep; the reports, most profiles and, for three runs, traces of each excursion were read instead.

| Build | Sites | Machine of a gateway; of sites | Settling p50; p99 | Longest off target | Reconnect | µs; KiB a site | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5b6f604 | 100,000 | 2 cores; 7,500 sites on 3 | 3.6; 34 s | 12 s or more | 55 s | 94; 74 | 24 P4, 85 P5, 8 tracking, 665 refusals, 39,351 renewals, 1 convergence |
| 87c08ab | 100,000 | 2; 7,500 on 6 | 0.38; 20 s | 14.5 s | 11.5 s | 79; 62 | 2 tracking |
| 969cec6 | 100,000 | 2; 7,500 on 4 to 6 | 0.49; 22 s | 16.3 s, excused | 13.2 s | 78; 56 | None |
| cd3dfde | 100,000 | 3; 7,500 on 4 to 7 | 0.44; 1.2 s | 1.3 s | 7.7 s | 71; 54 | None |
| 969cec6 | 250,000 | 2; 9,600 on 6 to 7 | 52; 151 s | 55 s | 174 s | 51; 51 | 10 tracking, 1,573 refusals, 756,268 renewals, 1 convergence |
| cd3dfde | 250,000 | 4; 9,600 on 6 to 7 | 4.6; 37 s | 30 s | 22 s | 53; 50 | 3 tracking, 1 refusal, 227,860 renewals |

The rows of 87c08ab and 969cec6 at 100,000 sites were shorter, with 70 and 87 orders. In both runs of 250,000 sites, the trigger of
the leader's crash never fired, which the report also counts as a violation.

## What each run showed

- **5b6f604: my site machines were too small.** One was 99% busy, and its processes stalled for 5 s. I took the P4 and P5
  reports for starvation alone. That held for P4, but [P5 was also a fault of the product](reading-dates.md).
- **87c08ab: the leader took its own delay for its sites' silence.** After the reconnect it restated old statements to 70,000
  healthy sites for 15 s, which kept it overloaded. [Three fixes](overload.md) followed, and no later run at this size showed it.
  Which of them mattered is unknown.
- **969cec6: the cut fell into an order.** The doubt about that step was excused and lasted for the lease. The cut of
  cd3dfde missed every step, so its good p99 is partly chance. Without a fault the worst order took 0.72 s at 87c08ab, 1.7 s at
  969cec6 and 1.2 s at cd3dfde.
- **250,000 sites: a gateway's machine needs cores for its network.** With 2 cores, the host showed the machines at 100% while the
  gateway got half a core. With 4 cores no gateway had dropped a datagram by 160 s, and three samples used 0.4 to 0.8 of
  their core. The build and a pause of 30 s before the load changed too.
- **What limits 250,000 sites is not traced.** The leader used 2.2 of its 3 cores: 0.45 for statuses, 0.35 for the API, 0.3 for
  planning and 0.25 for applying. No single part is full, so the next step is to time the wait for the leader's lock and the
  queue of statuses.

Not run: 500,000 sites, 1,000 machines, and three runs of the final build.

## Figures that stood in the manual before

These runs used commit `22c6357`, except the one of 250,000 sites on 24 cores, on virtual machines, whose software network is slower than a physical one and whose
processors differ by up to a factor of 2. Sites had a round trip of 100 ms, up to 50 ms of jitter and 2% packet loss each
way. They were very unequal, and kept their files in memory. The load was 0.5 orders, 50 reserve changes and 200 reads a
second. `taskset` confined each node to its cores, and all nodes were in one zone.

### 100,000 sites on 24 cores

Three replicas had four cores each, and twelve gateways one. `multi-machine-100k` ran with three seeds, each with over 100
orders, a regional cut, the mass reconnect and a leader crash in a rebalance. None had a violation.

| | Target | Measured |
| --- | --- | --- |
| Settling p50 | | 380, 372, 368 ms |
| Settling p99 | 500 ms | **4.2, 1.2, 4.4 s** |
| First crossing p99 | | 0.8, 1.1, 0.8 s |
| Longest time off target | 1.5 s | **2.0**, 1.4, **2.1** s |
| Last lease of 30,000 returning sites | 5 s | **7.2, 8.9, 9.1 s** |
| Center CPU for each site and second | 50 µs | **85, 86, 84 µs** |
| Peak memory of all nodes for each site | 32 KiB | **61, 60, 62 KiB** |
| Into the leader, before the faults | 3 MB/s | **3.2, 3.2**, 2.8 MB/s; a follower gets 1.4 |
| Packets for each site and second | 2.2 | **3.3, 3.3, 3.1** |

With tariffs and a schedule (`multi-machine-100k-earning`, one run, with the leader crash in a rebalance), power was off
target for at most 0.83 s at a time, and memory peaked at 119 KiB for each site. That run wrongly refused 390 reserve
changes, the first ones for a split that did not exist.

### Beyond 100,000 sites

**Zephra does not yet run 250,000 sites reliably.** On 24 cores the gateways were overloaded, and the center did not recover
from a cold start. On 48 cores (`multi-machine-250k` with 15 gateways, one run) it used 18.5 of them, settled in 0.85 s at the
median, and recovered from the cold start in 23 s. It kept every floor and reading, but missed orders and renewals, and saw a
split that did not exist. [The earlier entry](rebuilt-center-runs.md) has the violations and where the time goes.

### Orders without faults

Each run has 150 orders, one every 500 ms, on 16 cores of one machine. The two versions alternated.

| Loss | Version | Settling p99, ms | Target | Apply p99, ms | Center cores | A site's traffic in 30 days |
| --- | --- | --- | --- | --- | --- | --- |
| 2% | This (`32e6c8e`) | 164, 140, 145 | 200 | 364, 360, 360 | 1.09, 0.98, 1.13 | 2.9 GB |
| | Previous | 156, 151, 138 | | 131, 131, 127 | 1.17, 1.22, 1.12 | 1.9 GB |
| 5% | This | 156, 153, 154 | 250 | 385, 389, 384 | 1.22, 1.07, 1.19 | 3.1 GB |
| | Previous | 334, 330, 335 | | 138, 138, 133 | 1.29, 1.33, 1.24 | 2.1 GB |

Settling p50 is about 130 ms in every run. Small steps get fewer copies than large ones, so the last sites apply an order
later than the fleet's power meets it. At this rate of orders the center also prolongs each step, which costs traffic.

With 300 orders on this link, NATS JetStream 2.15.3 applies an order in 497 ms at p99, and uses 2.3 cores. It has no TLS,
leases or batteries there. The targets of half its apply time and a quarter of its CPU are both **missed**.

A site's IP traffic is about 300 MB in 30 days under a held order, and 600 MB under a regulation signal. Both are
extrapolated from one short run.

### Through three failures

These runs cut off 1,200 sites, kill the leader in a rebalance, and later reconnect those sites at once. The sites are very
unequal, with 2% churn, reserve changes and reads. Each version ran the same ten seeds on separate virtual machines, with
four cores for each replica. This version was commit `5e1af27`.

| Load | Figure | Target | This version | Previous release |
| --- | --- | --- | --- | --- |
| `market`: tariffs, a schedule and PJM's RegD signal | Settling p50 | | 106 to 130 ms | 138 to 273 ms |
| | Settling p99 | 1 s | **1.6 to 4.0 s**, median 2.0 | 2.1 to 6.4 s, median 3.6 |
| | Error energy | 0.2% | **0.21 to 0.29%** | 0.38 to 0.59% |
| | Runs with a violation | 0 | 0 | 4 |
| `three-failures-link`: 2 random orders a second | Settling p50 | | 171 to 284 ms | 180 to 269 ms |
| | Settling p99 | 1 s | **1.6 to 2.7 s; three runs about 20 s** | 1.3 to 2.7 s; one run 21 s |
| | Runs with a violation of tracking | 0 | **2** | 1 |

No run of this version broke one of the six promises. When two of three replicas were killed for about 8 s and lost their
restart witnesses, power was back on the order 0.7 to 4.8 s after the mark that followed their restart, with a median of 2.8 s. The target is 2 s
from the quorum's return. The previous release took 1.2 to 3.0 s.

## The manual's figures for cd3dfde

The larger fleets below are single runs of commit `cd3dfde` on virtual machines, whose software network is slower than a physical one and
whose processors differ by up to a factor of 2. Sites had a round trip of 100 ms, up to 50 ms of jitter and 2% packet loss
each way. They were very unequal, and kept their files in memory. The load was 0.5 orders, 50 reserve changes and 200 reads
a second. `taskset` confined each node to its cores on a larger machine, and all nodes were in one zone.

Each run had over 100 orders, a regional cut from about 85 s to 143 s, the mass reconnect, and a rebalance at 170 s.

| | Target | 100,000 sites | 250,000 sites |
| --- | --- | --- | --- |
| Cores of 3 replicas; gateways of one core | 24 in all | 4 each; 12 | 3 each; 15 |
| Further fault | | Leader crash in the rebalance | Cold start of the center |
| Violations of the six promises | 0 | 0 | 0 |
| Other violations | 0 | 0 | **3 of tracking, 1 refusal, 227,860 late renewals** |
| Settling p50 | | 444 ms | 4.6 s |
| Settling p99 | 500 ms; 1 s | **1.2 s** | **37 s** |
| Longest time off target | 1.5 s | 1.3 s | **30 s** |
| Last lease after the cut | 5 s for 30,000 sites | **7.7 s** | 22 s for 75,000 |
| Center CPU for each site and second | 50 µs | **71 µs** | **53 µs** |
| Peak memory of all nodes for each site | 32 KiB | **54 KiB** | **50 KiB** |
| Into the busiest replica, over the whole run | 3 MB/s | **5.5 MB/s** | **7.6 MB/s** |
| Packets for each site and second | 2.2 | **3.3** | **3.2** |

**Zephra does not yet run 250,000 sites within its targets.** It kept every floor and reading, and was back on the order 38 s
after the cold start, but it missed orders even before a fault. The leader crash of that scenario did not fire, because
the rebalance saved no share in time. The [journal](large-fleet-runs.md) has every run, also the worse ones, and
the last run with tariffs.
