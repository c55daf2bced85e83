# A send window across all site connections

## Problem

A node wrote an order to 6,700 sites in 30 to 70 ms, and its interface forwarded about a third as fast. The transmit queue overflowed,
and each lost packet cost a retransmission timeout of at least 200 ms (scale-limits.md). TCP's congestion control cannot
see this, because each connection sends one packet. A fixed rate slows every faster network.

## Design

At most 384 writes may be *overdue*: older than their connection's minimum round trip, and not acknowledged by TCP. `TCP_INFO` on every
16th socket gives both facts, so the loop need not read the answers. An acknowledgement also frees all earlier writes, because they have left
the shared queue. Nothing is learned or configured. Answers to reports bypass the window.

| Option, reasoned only | Why not |
| --- | --- |
| Lower a rate after each loss | It needs a late order to learn, and random loss or a cut region looks like congestion. |
| A window of unanswered grants | It would cost one round trip for each 384 sites, and dead sites would fill it. |
| Drop counters of the interface | They miss a queue on another machine. |
| A shorter retransmission timeout | It needs Linux 6.15, and repeats packets into the full queue. |

The window has no evidence during the first round trip. With sites 50 ms away a fan-out is over by then, and is as unlimited as before.

## Experiments

On one machine, with 6,000 sites behind a veth pair and a token bucket of 60 Mbit/s and 300 kB, a window of 512 took the drops from
5,158 to 0. That machine was too busy for timings. The following runs used separate machines with 6,700 sites on each node,
and changed the setting at each order. Cells are ranges over the orders.

| Window; 27,000 sites, random write order | Drops on the worst node | An order's apply p99 |
| --- | --- | --- |
| None, and in queue order | 1,492 to 12,874 | 292 to 944 ms |
| 1,024 | 1,334 to 3,036 | 352 to 528 ms |
| 512 | 120 to 2,619 | 237 to 391 ms |
| 512, and no reads until the last write | 233 to 2,692 | 180 to 412 ms |
| 256 | 0 to 187 | 225 to 291 ms |

- That version took the round trip from the handshake, which gave 1.3 to 5.6 ms where the later minimum was 1.1 to 1.6. A node writes
  300 packets in each millisecond of that error. With the current minimum, 512 dropped packets in most orders that were written in groups, and 768 in all. 384 drops 0.02%.
- **A random write order was a mistake.** I chose it so that a cut region could not fill the window. At 99,000 sites nothing was dropped,
  but a fan-out took 300 to 400 ms. I infer that the tunnel forwards consecutive packets to one machine in a batch. At 40,000 sites on 80 machines the median
  order had an apply p50 of 198 ms in random order, 124 ms in index order and 161 ms in randomly ordered groups of 64, more of whose orders met another. The best orders had 163, 106 and 99 ms. The groups were kept:
  in index order a cut region of 2,000 sites would stall a node for five timeouts of 50 ms.
- Log entries reach other nodes late during a fan-out. I suspected BBR's pacing, then the receive window. Reno and a receive buffer
  of 4 MiB on the connections between nodes changed nothing visible, and `ss` showed them limited by the window for at most 0.5% of the time.
- Forcing delayed acknowledgements on the node, and omitting empty status batches to gateways, changed nothing visible either.

## 100,000 sites

All runs used the same 116 machines and the same 18 steady orders. Only run 8 had the whole scenario and read telemetry back.
The others lasted 55 s, and had no violation among the remaining checks. Runs 1 and 5 lack all other changes since 34f0332 too.

| Run | Build | Probe interval | Dropped | Apply p50; p99; worst, ms | Worst delivery, ms | Leader killed: worst delivery; worst apply, ms | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 34f0332 | 3 s | 4.3% | 131; 700; 4,576 | 1,442 | 1,733; 6,284 | 7.0 |
| 5 | | 3 s | 4.7% | 152; 753; 4,629 | 1,531 | 2,256; 6,224 | 7.1 |
| 4 | Window | 3 s | 0.002% | 140; 398; 956 | 707 | 1,305; 2,029 | 7.1 |
| 6 | Window (e4d9639) | 1 s | 0.02% | 193; 515; 774 | 731 | 570; 1,363 | 8.6 |
| 7 | | 1 s | 0.02% | 194; 443; 623 | 482 | 534; 1,384 | 8.6 |
| 8 | | 1 s | 0.02% | 202; 586; 827 | 880 | 1,362; 2,060 | 8.5 |
| 3 | Window, three packets | 3 s | 0.01% | 148; 409; 757 | 1,207 | 612; 1,765 | 7.1 |
| 2 | Window, three packets (c35c0db) | 1 s | 0.02% | 167; 430; 628 | 671 | 521; 1,485 | 8.4 |
| 9 | | 1 s | 0.01% | 202; 484; 633 | 546 | 576; 1,602 | 8.5 |

- The slowest site after a leader kill improved with no change to standby connections, which I had suspected. Without the window a site
  took 4.6 s even with no fault, which suggests repeated loss and TCP's exponential backoff.
- **Three packets.** An order costs four packets: the grant, the status and a TCP acknowledgement of each. With `TCP_QUICKACK` after each
  receipt, the status carries the site's acknowledgement. Nodes received 10 to 17% fewer packets, but latency stayed within the spread
  of the runs. At 16,000 sites on loopback apply p99 was 243, 309 and 186 ms with it, and 200, 191 and 145 without. e4d9639 removes it.
- **Probes.** A probe costs as many packets as an order. Probing every second instead of every third costs about 45 ms of apply p50, 90 ms of p99 and
  1.4 cores, and takes the p99 of a reserve change from 3.4 to 1.5 s. Worst delivery was no worse, so 1 s stays.

## Why 300 ms is still missed

This network carries one node's fan-out, with its answers and the periodic reports, in about 220 ms. The commit takes 40 ms. An order that
meets nothing else therefore has an apply p99 of 250 to 330 ms. One that meets a probe or another order commits in 100 to 250 ms, and
has 400 to 760 ms. More gateways, sites on gateways only, or probing a sample of the fleet should help. None was measured.
Delaying the sites' statuses would halve the packets during a fan-out, but lengthens the time in which a cut hides an applied order.

## Cost on a network that does not drop

Alternating runs of the benchmarks on loopback, with the window and the release of certificates against the commit before them.

| Benchmark; cores | Apply p50 before; after, ms | Apply p99 before; after, ms | Center cores before; after |
| --- | --- | --- | --- |
| `steady-4000`; 8 | 26, 25, 29; 25, 22, 26 | 50, 43, 108; 42, 39, 47 | 0.54, 0.52, 0.58; 0.52, 0.49, 0.59 |
| `steady-4000`; 16 of a shared machine | 15, 15, 14; 15, 15, 14 | 26, 25, 25; **27, 27, 27** | 0.56, 0.59, 0.52; 0.62, 0.57, 0.61 |
| `steady-16000`; 8† | 132, 136, 115; 114, 93, 96 | 314, 382, 296; 289, 195, 206 | 1.13, 1.15, 1.12; 1.05, 1.01, 1.08 |
| `steady-16000`; 16 of a shared machine | 51, ‡, 63; 43, 45, 74 | 181, ‡, 159; 91, 125, 212 | 1.02, ‡, 1.36; 1.00, 1.06, 1.39 |
| `slow-network`; 8† | 188, 188, 187; 192, 183, 153 | 310, 342, 303; 344, 346, 230 | 1.79, 1.76, 1.81; 1.77, 1.80, 1.46 |

† With three packets for each order. ‡ This run failed with renewals 11 s apart. Its history was not kept, so the cause is unknown.

The one consistent cost is 2 ms of p99 at 4,000 sites on 16 cores. I suspected that a batch of 384 has too few workers. Four times as many
gave 34, 98 and 30 ms against 47 and 28 on a busier machine, and used more CPU, so that was not kept.

Four alternating runs on 32 idle cores compared 34f0332 with 45d8cfd, which also has the setpoint timeout and the new charging rules.
The ranges of apply p99 overlap: 19 to 47 against 20 to 26 ms at 4,000 sites, and 54 to 120 against 60 to 107 ms at 16,000. Delivery p50 rose in
every run: from 15 to 16 ms to 18 to 20 ms, and from 44 to 54 ms to 53 to 56 ms. Three runs with an unlimited window, on a noisier machine,
did not show which change costs that.
