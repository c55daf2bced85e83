# Runs of the new center on separate machines

## Problem

The center's parts were rebuilt one by one on a shared machine, where only counts could be trusted. These runs measured
them together. All used virtual machines whose hosts took up to 46% of a machine's CPU time, and the reference link.

## 100,000 sites on 24 cores

| Build | Load | Settling p50; p99, ms | µs a site and second | Peak KiB a site | MB/s into the voters, before any fault | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 440ebaf: statuses still to all voters | Three failures | 431; 3,707 | 109 | 94 | 3.3, 3.3, 3.1 | 18 of P5, 2 refusals |
| 1656c6c: statuses to the leader, smaller connections | No fault | 380; 3,922 | 89 | 55 | 1.3, 3.0, 1.4 | 4 of P5, 1 refusal |
| 22c6357, three seeds | Three failures | 368 to 380; 1,161 to 4,413 | 84 to 86 | 60 to 62 | 1.3, 2.8 to 3.2, 1.4 | None |

The P5 reports were [late records](reading-dates.md#late-records-that-looked-like-early-dates). The tail is not the first
crossing, whose p99 is 0.8 to 1.1 s: power leaves the tolerance again, seconds after an order. I did not trace those
excursions. The largest simulated sites exceed the tolerance alone, so one reserve change or one lost packet may be enough.

At 1656c6c the leader used 2.2 cores, each follower 0.7 and each gateway 0.45. Of a gateway's time, 30% was in system calls.
Of the leader's, a sixth each was planning, reads and statuses, and a tenth the escrow, which was then made cheaper.

## 250,000 sites on 24 cores

Three voters had 3 cores each, and 15 gateways one (0535203). All sites had leases after 50 s, but under load the gateways
ran at 75 to 85% of their core and dropped datagrams. Their sites then opened spare connections, whose handshakes took a
fifth of the core. Settling p50 was 8 s before any fault, and overload looked like a split. After the cold start, only
8,954 sites had a lease again within two minutes. The floors and the enforced reserve held. The read-back timed out, so
nothing is known about the stored readings; the checker then called them lost, and now says that they were not read back.

A site that is offered a watch now postpones its spare connection by minutes. This layout was not run again, so the gain
of that change alone is unknown. At 53 µs for each site, 16,700 sites need 0.9 of a gateway's core in any case.

## 250,000 sites on 48 cores

The same machines with twice the cores for each node, at 22c6357, used 18.5 cores. Before any fault, settling was 532 ms at
the median and 6.3 s at worst, with a false split. After the cold start, power was back on the order in 23 s, and all 39.5
million readings were read back. The leader received 7 MB/s. The leader crash never fired, because the rebalance saved no
share in time. The run had 1,440 violations of P4, 4 of tracking, 1,906 wrong refusals and 202,646 late renewals. The
expired shares of the cut were not replaced within 50 s, and one site had no status at the end.

The 100 listed violations of P4 were in one process, on the one machine with 15,000 sites, during the cold start. Its steps
took up to 14 s. In the two sites that I traced, the battery's last command ended with the lease, and the controller
recorded its fallback 7 and 12 s later. I did not trace the others. That machine needed more cores.

## 4,000 sites against b11ac84

Twenty clusters ran at once, ten seeds of each build. The new build was 5e1af27. docs/performance.md has the table.

- **Market traffic** improved in error energy on all ten seeds, and in settling p99 on nine, but meets neither target.
  Eight p99 values lie near 2 s, the period of the signal, so probably single values stay unsettled until the next.
  Three of the four old runs with a violation had only P5 reports of about 1.2 s, which may be late records too.
- **Two random orders a second** did not improve. Three seeds took about 20 s, against one before. The cut came about 2 s
  after the leader's crash, and a new leader has no history of steps, so it prolongs none. That is a guess; I traced no run.
- **A loss of two voters** recovers later than before: a median of 2.8 s from the mark after the restart, against 1.9 s. On one machine,
  waiting Hellos had shortened it. A new leader now waits up to 3 s for the nodes' statuses, which was the first suspect.
  The cause was [the reads that had accumulated](quorum-return.md#requests-that-wait-for-the-quorum).

One attempt was discarded: its sites started 17 s before they were registered, and their redials used up the machine's
ports. That stopped eight runs of the new build and one of the old, so refused sites now probably redial faster.

Packet-level runs of 4,000 sites on one machine of 8 cores overloaded the relay in most attempts, with either build.

## Figures of b11ac84

These stood in the manual before.

### On cellular links

The reference link has a 100 ms round trip, up to 50 ms of jitter and 2% packet loss each way. The replicas are 20 ms
apart. Each run has 300 orders, one every 500 ms.

| Loss | System | Settling p99, ms | Apply p99, ms | Center cores |
| --- | --- | --- | --- | --- |
| None | Zephra | 159, 171, 152 | 131, 200, 142 | 1.02, 1.10, 1.03 |
| | Previous release, 74a05a9 | 133 | 126 | 0.65 |
| 2% | Zephra | 201 | 149 | 1.21 |
| | Zephra without UDP | 2,488 | 480 | 1.15 |
| | The same with a 20 ms TCP timeout | 499 | 300 | 0.99 |
| | 74a05a9 | 1,967, 1,988 | 474, 479 | 0.84, 0.98 |
| | NATS JetStream 2.15.3 | | 497, 496, 502 | 2.28, 2.30, 2.37 |
| 5% | Zephra | 361, 317 | 147, 151 | 1.22, 1.22 |
| | 74a05a9 | 9,811 | 630 | 1.01 |
| 2%, in bursts of 3 packets | Zephra | 652 | 198 | 1.38 |

| Target | Measured | Met |
| --- | --- | --- |
| Settling p99 at 2% loss: 200 ms, and 1.25 times that without loss | 201 ms, 1.26 times | No, narrowly |
| Settling p99 at 5% loss: 250 ms | 361, 317 ms | No |
| Half of NATS's apply p99 | 0.30 | Yes |
| A quarter of NATS's CPU | 0.53 | No |
| Worst settling when the leader is killed: 600 ms | 376, 323, 323 ms | Yes |
| A site's IP traffic in 30 days under a held order: 350 MB | 384 MB | No |
| The same at one order a second: 1.2 GB | 1.4 GB at 0.87 orders a second | No |

Traffic is extrapolated from five minutes with 200 sites. Without UDP it is 892 MB and 2.2 GB.

Orders at random times often replace an unsettled one. At two a second, the worst of 89 took 347 ms without loss and
381 ms with 2%. A very small change moves only a few sites, and the others count as applying it only at their next
envelope, which can be seconds later.

### On loopback

Each run has 20 orders and 16 cores. The two versions ran side by side. Without a network, this version is about 2.5 ms
slower at the median than the previous one, and uses half as much CPU again.

| System | Settling p50, ms | Apply p50, ms | Apply p99, ms | Center cores |
| --- | --- | --- | --- | --- |
| Zephra | 30, 25, 23 | 18, 16, 15 | 34, 26, 55 | 1.09, 0.99, 0.91 |
| 74a05a9 | 25, 23, 21 | 16, 14, 12 | 32, 30, 24 | 0.70, 0.67, 0.56 |

### During faults

Each of these [scenarios](../docs/scenarios.md) runs 4,000 site processes without packet loss. None had a violation.

| Scenario | Measured | Target |
| --- | --- | --- |
| `held-order` | Outages of up to 14 s cause no time off the order. Known starts and ends are met within 50 ms. | 1 s and 150 ms |
| `long-outage` | Power is back 1.1 s after a paused center and 0.4 s after a cut, without importing. | 3 s |
| `two-regions-cut` | The cut of 1,900 sites costs 0.02 s off the order. | |
| `partial-losses` | Killed controllers and failed batteries cost 0.3 s. Controllers that freeze for 9 s cost 6.8 s. | |
| `long-cut` | None of 1,300 orders is infeasible, and settling p99 is 0.74 s. | 1 s |
| `three-failures` | Settling p50 is 75, 76 and 81 ms with seeds 15 to 17, but p99 is **3.1, 12.0 and 1.6 s**. | 1 s |

The last row misses its target. The center can misjudge the power of sites that are cut off during an order.

### Commands and pages

`make timings` runs each command and console page five times on a live fleet, and `SITES=40000` selects the larger one.
These are the maxima in milliseconds, on a 32-core machine with some other load. The pages at 40,000 sites were timed
with sites that use no UDP.

| | 4,000 sites | 40,000 sites |
| --- | ---: | ---: |
| Slowest console page | 303 | 684 |
| `sites list --all --json` | 151 | 608 |
| `orders place`, until enforced | 122 | 913 |
| `settlement show --by site --csv` | 111 | 999 |
| `sites set-service SITE out`, which waits up to 700 ms | 729 | 1,975 |
| `schedules submit` or `amend`, 96 intervals | 293 | 5,014 |
| `capability` for a day | 889 | 9,965 |
| `capability --power` | 1,477 | Usually exceeds the 10 s timeout |

### Several machines

Each column is one run on virtual machines, whose software network is slower than a physical one and whose processors
differ by up to a factor of 2. Sites had a round trip of 100 ms, up to 50 ms of jitter and 2% packet loss each way.
Nodes were in three zones, 10 to 30 ms apart. Sites with churn used TCP, and all others datagrams.

| | 26 machines | 1,000 machines | 116 machines |
| --- | --- | --- | --- |
| Scenario; commit | `multi-machine`; a70ea5f | `multi-machine-1000`; 3b60d21 | `multi-machine-100k`; about 45a6fd8 |
| Sites | 4,000 | 4,000 | 100,000 |
| Nodes | 5 replicas | 5 replicas | 3 replicas, 12 gateways |
| Violations of P1 to P6 | 0 | 0 | 0 |
| Other violations | 0 | 0 | **548 late renewals, 5 of tracking** |
| Commitment; least leased reserve | 600; 652 MWh | 600; 652 MWh | 15,000; 16,263 MWh |
| Median settling | 168 ms | 160 ms | 840 ms |
| Last lease after the cut† | 3.1 s | 9.1 s | 19.0 s |
| Center CPU | 3.5 cores | 4.3 cores | 11.9 cores |

† This includes the time that ending the cut took.

The next table gives the worst settling, and then the longest time off target, during each fault and the 10 s after it.
An order that leaves its tolerance again settles only when it returns.

| | 26 machines | 1,000 machines | 116 machines |
| --- | --- | --- | --- |
| Regional cut and mass reconnect | 3.5; 1.2 s | 5.5; 2.4 s | 6.6; 4.6 s |
| Leader crash in a rebalance | 1.4; 0.6 s | 0.7; 0.7 s | 64.3; 5.3 s |
| Clock steps of one hour | 0.6; 0.6 s | | |
| Power loss on two replicas | 0.5; 0.5 s | | |
| Power loss on all replicas for up to 11 s | 11.4; 10.9 s | | |
| A replica returns with an empty disk | 0.9; 0.4 s | | |

### 100,000 sites on 24 cores

`taskset` confined each replica to four cores and each gateway to one. This size keeps its reserves but misses its
targets. The latencies cover the 18 orders before the first fault.

| | Target | Measured |
| --- | --- | --- |
| Settling p50; worst | p99 of 500 ms | 672; 3,489 ms |
| Apply p50; p99 | | 366; 1,131 ms |
| Reserve change p99 | | 6.8 s |
| Center CPU | 6 cores | 11.9 cores |
| Memory of all nodes for each site, after the faults | 32 KiB | 80 KiB |

The [journal](large-fleet-datagrams.md) shows where the time goes. Checking this history takes six minutes
and 20 GiB.

### Beyond 100,000 sites

The same center cannot hold `multi-machine-250k`. Before any order, only 190,603 of the 250,000 sites had a lease, and
telemetry stalled. The gateways' single cores and the replicas' packet rate were [near their limits](overload-collapse.md).
