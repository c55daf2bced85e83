# Where the time of an order goes

**Problem.** Five runs of 250,000 real sites had a settling p99 of 1.0 to 2.9 s, against a target of 500 ms, and none said why. Their histories were too large to
fetch. So each process now [traces itself](../docs/tracing.md), and the report divides every order into phases.

[A later entry](slow-hosts-runs.md#where-the-time-goes) has the tables of d5ba740b and 0ba20698.

## The limit

The link has a round trip of 100 to 150 ms to the sites, and 20 ms between nodes. An order moves about 10,000 sites (p50 8,600, p90 23,000), so 500 for each of 21 gateways.

| Phase | Least time, ms | How it is counted |
| --- | ---: | --- |
| Request | 1 | One hop in the operator's zone, and no wait for a lock |
| Planning and encoding | 2 | 64 bytes for each of 250,000 sites at 10 GB/s |
| Commit | 21 | One round trip and one fsync, as measured on these disks |
| Apply and publish | 1 | 1 kB for each moved site at 10 GB/s |
| Feed | 10 | One hop to a gateway in another zone |
| Sending | 3 | 500 packets at 150,000 a second |
| Link | 75 | 99% of the power needs the slowest one-way delay |
| Loss | 5 | 2% of a step is several tolerances, so one copy 5 ms later must arrive |
| **One order** | **118** | |

Orders arrive at random, one a second, and an unsettled one runs on until its successor is met. With a constant 118 ms, 11% of them meet a successor, and the p99 is
**about 230 ms**: the 99th percentile of 118 ms plus all consecutive gaps below that. A p99 of 500 ms needs a constant 210 ms.

## 250,000 real sites (626212cd)

`multi-machine-250k-mixed.yaml`, seed 12, on 36 virtual machines. Three voters had three cores each, 21 gateways shared 14, and 25 machines ran the sites.
The 343 orders without a fault took **215 ms at the median, against a limit of 118, and 4,303 ms at the p99, against 230.**

Times are in ms from the order. A cell with three has the times at which half of the machines, 90% and the last one had finished.

| Phase ends | Limit | Typical order | 90th percentile | Slowest 1% (4 orders) |
| --- | ---: | --- | --- | --- |
| The leader's planner has the order | 1 | 3 | 29 | 222 |
| Planned and proposed | 3 | 25 | 79 | 1,161 |
| Committed, and earlier entries applied | 24 | 49 | 118 | 2,844 |
| Applied and published | 25 | 58 | 152 | 3,120 |
| 21 gateways have the feed | 35 | 71, 79, 81 | 138, 172, 173 | 1,262, 3,153, 3,160 |
| They have sent their envelopes | 38 | 82, 90, 99 | 164, 192, 211 | 1,277, 3,160, 3,172 |
| 25 site machines have moved 90% of their power | 111 | 164, 172, 220 | 256, 296, 436 | 3,400, 3,400, 3,427 |
| 50%, 90% and 99% of the true power | 100, 111, 118 | 152, 164, 192 | 217, 250, 313 | 1,859, 3,379, 3,391 |
| Settled | 118 | 215 | 453 | 7,825 |

The first follower's fsync took 1 ms in all three columns, and the rest of the commit 23, 43 and 1,682 ms.

Until 90% of the power had moved, in percent of the role's cores:

| | Computing | Kernel, mostly sending | Disk | Withheld by the host | Idle | Of one core, for each process: waiting for a core; collecting garbage |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| Leader | 54 | 16 | 1 | 12 | 17 | 75; 30 |
| Followers | 17 | 12 | 1 | 1 | 69 | 20; 4 |
| Gateways | 28 | 26 | 0 | 1 | 45 | 37; 3 |
| Site machines | 11 | 18 | 0 | 5 | 66 | 14; 0 |

**Why the last were last.** 25 orders took over 500 ms. Neither disks nor lost datagrams explain any of them.

| Orders | Cause | Evidence |
| ---: | --- | --- |
| 10, with the six slowest | The host withheld 22 to 52% of the leader's CPU time, from 66 to 83 s. | The leader had 2 to 4% idle time. Its applier waited up to 590 ms for each hold of the lock, behind plans and statuses, and fell 2 s behind the followers. The third of the gateways that the leader fed was last. 17,878 renewals were late. |
| 8 | The leader was saturated without that. | It had 0 to 11% idle time, and orders waited 100 to 175 ms before they were queued, or 50 to 240 ms for the applier. |
| 3 | Two site machines stalled for 0.3 to 0.7 s. | One had 70% of its time withheld, and the other needed twice the CPU time of its peers throughout. Each held 4% of the fleet, which is several tolerances of a step. |
| 2 | More work: the first large steps moved up to 78,000 sites. | The last gateway had sent after 260 to 270 ms. |
| 2 | Three orders within 0.4 s. | Each had moved its power in 160 to 210 ms. |

So the leader was the only busy machine, and the tail was its own queue. Stalled site processes, the suspects until then, came third.

## Changes to the leader

| Change | Why | Its own effect |
| --- | --- | --- |
| The applier goes before plans and statuses (4a45832d) | A busy leader applied one entry for each of those. | Not timed alone. With real sites, the slowest orders' commit fell from 1,682 to 27 ms, but that leader lost less time to its host. |
| Voters have two spare Go processors from 50,000 sites (ac49887d) | With every processor busy, the runtime polls the network every 10 ms. An order took up to 270 ms to reach the planner, and waited for no lock. | The p90 of that time fell from 10, 11 and 17 ms to 8, 8 and 4. Settling gained nothing measurable. |
| Gateways follow the followers (4328c42d) | Those were 69% idle, and the leader's gateways were last. | Not timed alone. A frozen follower now delays half of the gateways, and no longer a third. A slow one [costs more](check-reviews.md#speed-changes-after-aedc7887). |
| An order overtakes a correction (263908ec) | 11 corrections a second, mostly of one site, kept a round in flight 30% of the time. | In one pair of runs, which also differ in the first and the third change, the p90 of the wait for that round fell from 21 ms to 0. |
| Prefetches, and a parallel scan of idle sites (3bbf7ee5) | Each moved site cost cache misses. | In one pair of `BenchmarkRounds`, plan and apply took 7.9 and 0.3 ms in place of 10.1 and 0.6 for 7,550 sites, and 52 and 3.7 in place of 57 and 6.9 for 75,450. |

`benchmarks/run-busy-leader` ran 250,000 **synthetic** sites for 80 s, with two cores for each voter. The programs with and without these changes alternated three times on
32 virtual EPYC cores, two clusters at a time. Each run has 66 orders. Times are in ms.

| | Without, six runs | With, but no spare processors | With all |
| --- | --- | --- | --- |
| Last gateway fed, p50 | 101, 101, 89, 87, 85, 89 | 78, 75, 79 | 83, 79, 76 |
| The same, p90 | 206, 178, 186, 166, 150, 154 | 118, 122, 128 | 123, 119, 102 |
| Settling p50 | 199, 189, 172, 176, 169, 173 | 170, 161, 169 | 178, 168, 165 |
| Settling p90 | 329, 346, 344, 286, 285, 274 | 267, 251, 240 | 281, 262, 244 |
| Worst order | 455, 470, 1,154, 397, 456, 440 | 582, 387, 375 | 406, 553, 441 |

The host delayed the first two runs by 73 core-seconds, and the others by under 5. The worst order is no better than before.

### Each change by itself

A scratch build switched the parts of those changes on and off every 3 s, in all 32 combinations. It ran `synthetic-250000.yaml` with 250,000 **synthetic** sites, two orders a second and two cores for each voter,
two clusters at a time. Seven of twelve runs were invalid: their gateways, which also run the sites, fell 2 s behind. That happened with each [choice of voters](second-feed.md#results), and was not traced.
The other five have 605 orders. The last column comes from a regression that removes the effects of the run and of the order, with a 95% interval.

| Last gateway fed, p50; p90, ms | Without | With | The typical order takes longer without it by |
| --- | --- | --- | --- |
| An order overtakes a correction | 104; 208 | 89; 179 | **11%** (3 to 22) |
| The applier goes first | 97; 204 | 92; 193 | -3% (-12 to 6) |
| Spare processors | 98; 224 | 92; 178 | -1% (-15 to 15) |
| The parallel scan of idle sites | 100; 203 | 87; 186 | 0% (-11 to 11) |
| Prefetches in the plan, the applier and the feed | 93; 189 | 98; 202 | -4% (-9 to 2) |

Only the first has a gain that this trial can show. The choice of voters was compared in [whole runs](second-feed.md#results).
The last two are below its resolution, so one process alternated them from order to order, on four processors of a busy machine. Each cell has three medians, in ms.

| 250,000 sites | With both | Without prefetches | Without the parallel scan |
| --- | --- | --- | --- |
| Plan of 7,500 moves | 8.1, 7.8, 8.1 | 8.7, 8.7, 10.0 | 8.6, 7.9, 8.5 |
| Plan of 75,000 | 47.7, 44.3, 45.5 | 50.7, 46.2, 46.1 | 46.6, 44.7, 43.9 |
| Applying 75,000 | 2.9, 2.9, 3.1 | 5.2, 5.1, 5.0 | |
| Publishing 8,600 to 18 gateways | 4.9, 4.9, 4.6 | 6.8, 6.5, 5.9 | |

Prefetches save a typical order about 3 ms, and the parallel scan at most 0.5. Nothing was reverted. **The applier's priority and the spare processors remain unproven.** Both are meant for a starved leader, and the p90 is lower with each,
but no run starved the leader alone with one of them off.

## 250,000 real sites on 16 cores (fed22424)

The same scenario and machines, but the 21 gateways shared 7 cores. It lacks the last three of those changes. The run is **invalid**, because its sites stalled for up to 5.8 s. The 342 orders without a fault took
**470 ms at the median and 6,710 ms at the p99.** Nine of the 25 slowest came from 448 s on, after the window of the cut, while the gateways were still overloaded by it.

| Phase ends | Limit | Typical order | 90th percentile | Slowest 1% (4 orders) |
| --- | ---: | --- | --- | --- |
| The leader's planner has the order | 1 | 3 | 17 | 70 |
| Planned and proposed | 3 | 34 | 76 | 210 |
| Committed, and earlier entries applied | 24 | 58 | 102 | 241 |
| Applied and published | 25 | 67 | 122 | 302 |
| 21 gateways have the feed | 35 | 88, 111, 128 | 136, 165, 200 | 318, 389, 401 |
| They have emptied their queues | 38 | 108, 188, 340 | 179, 434, 1,016 | 32,470, 50,448, 54,488 |
| 25 site machines have moved 90% of their power | 111 | 228, 276, 428 | 312, 400, 1,160 | 4,300, 5,500, 7,640 |
| 50%, 90% and 99% of the true power | 100, 111, 118 | 180, 231, 345 | 237, 326, 621 | 12,860, 34,119, 41,321 |
| Settled | 118 | 470 | 1,350 | 48,309 |

| | Computing | Kernel, mostly sending | Disk | Withheld by the host | Idle | Of one core, for each process: waiting for a core; collecting garbage |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| Leader | 64 | 17 | 1 | 2 | 17 | 171; 37 |
| Followers | 27 | 22 | 2 | 12 | 36 | 119; 25 |
| Gateways | 57 | 34 | 0 | 5 | 4 | 69; 10 |
| Site machines | 20 | 26 | 0 | 17 | 38 | 44; 1 |

**Why the last were last.** The leader was the cause of none of the 158 orders above 500 ms. 98 were slow after 90% of their setpoints had arrived, 42 in the gateways' sending,
15 were bursts, and 3 had other causes. The gateways had no idle time left. One site machine lost 52% of its time to its host, and its processes were stalled for half of the time.
It was the last machine in 16 of the 25 slowest orders.

## The final code (bb6314f8)

Three runs on the 23 cores of the first, with seeds 12, 13 and 14. [Two failed, and the last is invalid](real-sites-250000.md#three-runs-of-the-final-code). Their 337, 328 and 396 orders without a fault took
**406, 253 and 291 ms at the median, against a limit of 118, and 3,672, 5,335 and 1,097 ms at the p99, against 230.** Each cell has the typical order, and in parentheses the slowest 1%.

| Phase ends | Limit | Seed 12 | Seed 13 | Seed 14 |
| --- | ---: | --- | --- | --- |
| The leader's planner has the order | 1 | 21 (44) | 3 (8) | 3 (18) |
| Planned and proposed | 3 | 81 (97) | 20 (46) | 17 (59) |
| Applied and published | 25 | 123 (139) | 45 (75) | 45 (89) |
| 21 gateways have the feed | 35 | 141, 151, 162 (154, 170, 183) | 72, 82, 90 (113, 138, 187) | 81, 95, 102 (117, 134, 141) |
| They have emptied their queues | 38 | 156, 220, 357 (165, 700, 12,873) | 82, 103, 123 (192, 4,193, 8,497) | 92, 113, 129 (135, 165, 190) |
| 25 site machines have moved 90% of their power | 111 | 248, 280, 360 (256, 457, 895) | 180, 204, 248 (445, 836, 1,013) | 192, 220, 292 (248, 319, 821) |
| 50%, 90% and 99% of the true power | 100, 111, 118 | 209, 239, 302 (236, 282, 269) | 156, 182, 226 (254, 517, 538) | 161, 189, 246 (218, 285, 834) |
| Settled | 118 | 406 (4,842) | 253 (5,614) | 291 (1,366) |

A mean of the slowest orders covers only those that reached the phase before their successor, so a later phase can show less.

| Until 90%, in percent of the role's cores; the three seeds | Computing | Kernel, mostly sending | Disk | Withheld by the host | Idle |
| --- | --- | --- | --- | --- | --- |
| Leader | 64, 54, 52 | 15, 12, 12 | 1, 1, 1 | 13, 5, 3 | 8, 28, 32 |
| Followers | 19, 21, 16 | 15, 15, 14 | 2, 2, 2 | 8, 13, 35 | 56, 49, 33 |
| Gateways | 33, 29, 28 | 29, 28, 28 | 0, 0, 0 | 6, 10, 8 | 32, 34, 36 |
| Site machines | 13, 13, 13 | 21, 22, 21 | 0, 0, 0 | 11, 16, 15 | 54, 49, 52 |

**Why the last were last.** The tail has moved from the leader to the last gateway and the last site machine. The slowest orders were published after 75 to 139 ms, against 3,120 in the first run.

| Orders above 500 ms | Seed 12 | Seed 13 | Seed 14 |
| --- | ---: | ---: | ---: |
| Late after 90% of their setpoints had arrived, or late at their sites | 48 | 12 | 37 |
| A gateway's sending | 47 | 11 | 0 |
| The feed | 0 | 4 | 17 |
| The leader: its lock, planning, a previous round or applying | 34 | 0 | 1 |
| A burst of orders | 6 | 9 | 9 |

In seed 12, one gateway machine lost 45 to 61% of its time to its host in the 30 s until 207 s, and the slowest orders waited for it. In seed 13, the slowest came in the first 13 s, when up to 89,000 sites moved and the last
gateways needed 8 s. In seed 14, the slowest order's last gateway and last site machine had lost 82% and 74% to their hosts, and a follower lost a mean of 39%.

## Other loads

One run each of 250,000 **synthetic** sites at 3bbf7ee5, on 16 cores of a busy machine. `benchmarks/print-regions-scenario` prints the second load.

| ms | Proposed | Last gateway fed | Settling p50 | Tail | The sites' own lag, p99 |
| --- | ---: | ---: | ---: | --- | ---: |
| `synthetic-steps-250000.yaml` for 60 s | 46 | 124 | 298 | Worst of 50: 1,254 | 176 |
| 100 regions with simultaneous orders | 118 | 222 | 514 | p99 of 1,000: 716 | 219 |

Both miss 500 ms. Over half of a typical order's time follows the feed, because 100,000 to 250,000 sites move, and the simulated ones share the gateways' cores.

## What stands in the way

- **An order waits for the slowest of 35 machines.** A step is hundreds of tolerances, so even one stalled process of 1,000 sites can keep it off target. The leader moves such power
  after 600 to 700 ms, and an earlier move would need another 200 ms itself. So a p99 of 500 ms needs site machines that do not stall. Real sites share no machine.
- **A starved gateway keeps its sites.** Each machine serves 14% of the fleet, and its queue took up to 13 s. Its sites must move within a second, in groups that the others can take. No such rule is built.
- **Seven cores are too few for the gateways** on this software network. With 14 they had sent after 99 ms, and with 7 after 340.
- **The typical order is at 1.4 times its limit with synthetic sites, and 1.8 with real ones on 23 cores.** The two largest avoidable parts are planning, 18 ms, and a follower's wait for the commit index, 20 ms.
  The [second feed](second-feed.md) has since removed that wait from an order's path.

| Not built, or removed | Why |
| --- | --- |
| A follower applies an entry once it and the leader have saved it | It would save that 20 ms with three voters, but changes when an entry counts as committed, also during changes of membership. The tail was seconds. |
| More copies of large steps | No slow order of the first run was due to loss. |
| Prefetches in every pass of a plan | In one noisy pair, the plan of 75,000 sites took 62 ms in place of 54. Later passes find their sites in the cache, or are bound by bandwidth. |
| Larger blocks in small regions, so that fewer sites move | One lost envelope would then exceed the tolerance. |

**Wrong guesses.** I expected stalled site processes to cause the first run's tail, and a lock to cause the delay before the planner. A prefetch through a pointer receiver made a pass
slower, because its nil check waits for the memory.
