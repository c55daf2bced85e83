# An order's critical path at 250,000 sites

**Problem.** With synthetic sites, the worst order took up to 2.8 s through a leader's crash beside a cut. A trace of each hold of the leader's lock showed where.
Both traced runs shared their cores with other work. Times are in ms from the crash.

| Stage | Crash and cut | Floor |
| --- | ---: | ---: |
| Election | 150 | 60, for three round trips |
| The new leader receives all statuses | 280 to 600 | 25, for 125 MB written twice at 10 GB/s |
| Its first round: the search for envelopes that passed the cut | 110 | 0 |
| The same round: describing every site | 160 to 220 | 25 |
| The same round: ranks, the split and the corrections | 80 | 15 |
| The same round: comparing timetables, and restating 75,000 silent sites | 160 | 15 |
| The same hold: a slice of renewals, before the order was proposed | 60 | 0 |
| Commit and apply | 110 | 30 |

## Changes

Each row compares the commit with its parent, on four cores of a busy machine.

| Change | Benchmark | Before, ms | After, ms |
| --- | --- | --- | --- |
| The budget for decoding counts records, and not bytes | `BenchmarkFirstStatuses` | 391, 405, 344 | 224, 267, 305 |
| Parts | `BenchmarkCriticalPath/first_order` | 244 | 143 |
| Parts | `BenchmarkCriticalPath/first_order_in_a_cut` | 401 | 203 |
| Parts | `BenchmarkCriticalPath/reversal`, its planning | 79 | 54 |

- **Decoding.** A stream's first records have no earlier ones to differ from, and are five times the usual size. The budget of 1 MiB then held two chunks of one sender, so nothing ran in parallel.
- **Parts.** A pass has parts of 2,048 sites, whatever the number of processors, and a part writes only its own sites and its own result. The sums, sets, timers and ramps are updated afterwards, in the
  order of the sites. So the entries are the same on any machine, and the simulation's seeds keep their draws. Its seeds with a backlog have parts of two sites.
- **Renewals wait for an order,** for at most 150 ms, above 50,000 sites. A slice took 35 to 60 ms in the hold that had planned the order, or else in the one that its application waited for. It has no benchmark of its own.
- **A cut searches the recent rounds only for sites with an unacknowledged envelope.** It has none either.

## Not built

| Option | Why not |
| --- | --- |
| Followers keep the dispatch inputs | They would need all statuses, which [adds a fifth to the center's CPU](succession.md). |
| A copy of the leader's state for each part, merged afterwards | A later change that writes another field would be lost without an error. |
| Parts in package `dispatch` | Its passes take about 25 ms of a reversal of 150,000 sites, and each needs the sum of the previous one. |

## Real sites

- **A restarted voter won an election without the telemetry log,** and orders waited 2.8 s, until it had resigned. Its timeout of 2 s now includes the time as a follower. I did not find out
  why it planned nothing meanwhile. Delaying its campaign would not help if its log is the longest.
- **Lost packets do not explain a p99 of 1.3 s.** One run of synthetic sites with datagrams and 2% loss had a p50 of 190 ms, and 652 ms for the worst of 87 orders. Each order above 350 ms met a lag
  of its sites, or a second order. An unsettled order runs on until its successor is met, so at one random order a second, a p99 of 500 ms needs a p50 of about 210 ms.

## Held orders and many regions

One run of `synthetic-held-250000.yaml` settled in 367 ms, and then stayed on its target for 3 minutes. `BenchmarkRegionalOrders` plans orders for all of 100 regions in 79 ms, and for one of them in 2 ms.
A block is at most 1/4,000 of its region, so in regions of 2,500 sites every site moves.

## Whole runs

These are **synthetic** sites. c6d8fe91 precedes the parts, and 9ae7a9e0 has them, and other changes too. The two alternated on 32 virtual EPYC cores, with two clusters at a time on 16 each.
One ran `synthetic-faults-250000.yaml`, shortened to 55 s and 46 orders, so the windows of its faults overlap. The host delayed the first two pairs by 180 to 750 core-seconds, and the third by 5 at most.
A figure in parentheses is from an invalid run, whose sites stalled.

| ms, by run | Target | c6d8fe91 | 9ae7a9e0 |
| --- | --- | --- | --- |
| Faults: settling p50 | | 795, 476, 307 | 309, (340), 244 |
| Worst order through the freeze | 2,000 | 3,860, 3,260, 3,285 | 1,479, (10,553), 3,301 |
| Through the crash | 2,000 | 2,532, 2,018, 3,175 | 1,479, (5,012), 2,480 |
| Through the cut and the second crash | 2,000 | 5,187, 1,318, 2,859 | 2,641, (1,508), 1,601 |
| The first round after the first crash | | 317, 494, 498 | 147, (288), 176 |
| `synthetic-steps-250000.yaml` for 65 s: p50; worst of 56 | p99 of 500 | 448; 1,590 and 345; 1,332 | 392; 1,526 and 311; 1,226 |
| 100 regions, three simultaneous orders each: p50; p99 | p99 of 500 | 706; 1,029 | (1,471; 6,554) |

**Each target is missed in at least one valid run, and that of 100 regions has no valid run at 9ae7a9e0.** The sites lagged by 170 to 300 ms at the p99 under large steps, and that adds to each order.

**Open.** In the quietest run, the first round after the freeze began 0.6 s after the election and took 1.0 s, against 0.14 s in the benchmark. I did not trace it. The new leader allocates
about 200 MB just then, so garbage collection and page faults are the first suspects.
