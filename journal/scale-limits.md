# 100,000 sites on 24 cores, and what breaks beyond

## Problem

The targets are an apply p99 of 300 ms, a delivery p99 of 1 s and 64 KiB of center memory for each site. The first run on 24 cores
(7335358) had no violation and missed all three. The current figures are in docs/multi-machine.md.

A machine's tunnel used 1 to 2 cores, more than the node itself. Machines with 24 cores in total would therefore have measured the
tunnel. Each node was instead pinned to its cores on a machine of 4 or 8.

## Profile

`perf record -e cpu-clock -g` for 15 s of the steady window. The leader used about 1.1 of its 4 cores, and a gateway 0.35 of its one.

| Leader | Samples | Gateway | Samples |
| --- | --- | --- | --- |
| Planning rounds (dispatch: 6.5%) | 15% | Reading reports and answering them | 46% |
| Site reads and writes | 17% | Writing envelopes and probes | 20% |
| Messages from other nodes | 12% | The runtime's monitor thread | 7% |
| Operator API | 10% | Garbage collection | 6% |
| Applying telemetry; the control log | 9%; 3% | Receiving and applying the control log | 6% |

Nothing there explains 757 ms. The interface counters did: the transmit queue of 2,000 packets overflows at each fan-out, and the
kernel's count of TCP retransmissions followed its count of drops. Besides the orders, a probe goes to every site every 3 s while
lowerings are pending. Messages between nodes share that queue.

## Options

One run each, with the same 18 orders in the steady window. The two runs of the default show how much a figure varies.
The last three runs lasted 62 s and read no telemetry back.

| Option | Packets dropped | Apply p50; p99 | Worst delivery: steady; leader killed | Memory for each site | Center cores |
| --- | --- | --- | --- | --- | --- |
| 12 gateways of 1 core (7335358) | about 2% of the gateways', over the whole run | 148; 757 ms | 1,538; 1,047 ms | about 90 KiB | 7.7 |
| The same at aa91296 | 5.2% | 174; 910 ms | 2,295; 1,789 ms | 94 KiB | 7.7 |
| 6 gateways of 2 cores | 5 to 15%, by node | 698; 4,983 ms | 3,132; 4,793 ms | 86 KiB, as a sum of peaks | 7.2 |
| Writes paced to 35,000 a second (03a1008) | 0.24% | 194; 579 ms | 921; 669 ms | 93 KiB | 7.6 |
| `GOGC=35` | 5.2% | 184; 1,046 ms | 2,575; 1,730 ms | 65 KiB | 8.1 |

- I expected fewer, larger gateways to be better, because each gateway applies the whole log. They saved 0.5 cores and broke the
  fleet: what matters here is the number of sites behind one interface.
- Pacing confirms the cause and meets the delivery target, but cannot meet the apply target: 6,700 sites take 160 ms at that rate, on
  top of the commit. It would also take 120 ms for 16,000 sites on three nodes, whose apply p99 is half that without a lossy
  queue. A rate that suits one network is no default, so f9c551f reverts it. A rate that adapts to drops was only reasoned about.
- `GOGC=35` nearly meets the memory target, and had the worst steady delivery of the runs with 12 gateways. The two runs of the
  default differ by more than that, so its cost is not established. The default stays until alternating runs show that delivery is no worse.

A heap profile of a gateway with 8,000 registered sites and about 4,000 connections gave 11 KiB for each connection (TLS buffers 3.5,
the parsed certificate 2.7, cipher states 1.6) and 0.65 KiB for each registered site. With a standby connection and 15 nodes that is
22 + 10 KiB live for each site, before the voters' logs and telemetry, and the collector doubles it. Dropping the certificate and the
buffers after the handshake needs a record layer outside `crypto/tls`. Gateways could keep only their own sites' state. Neither was built.
In the first run the nodes' peaks, read-back included, summed to 134 KiB for each site.

## 200,000 sites

The center used half of its cores. The voters' tunnel processes were often at 100% of a core. A follower lost its leader three times
in 60 s, without an election, and after one of those a gateway needed 10 s to follow the log again. The leader's largest cost had become
telemetry: 26% of the samples for applying it, and 12% for a checkpoint.

## 280,000 sites: two defects

400,000 sites do not fit in 15 nodes with 20,000 descriptors each, so the next size was 280,000.

1. **Site connections used every descriptor.** Only standby connections had a limit. A voter failed to create a log file and exited
   about 40 s after its start; the other two logged 137,000 storage errors. A node now closes new connections at nine tenths of its
   limit (9ad1758). In the repeated run no node exited, and 262,506 sites had a lease before the load began.
2. **Gateways did not catch up again.** Under load, the repeated run had false elections. 35 s after the last one, nine of twelve
   gateways still had no sites. From the code: a gateway that missed one entry needed a snapshot; a voter encodes snapshots one at a time,
   between entries; and a gateway abandoned its request after 800 ms and asked the next voter. A test with an encoding of 1.2 s
   never caught up. A voter now sends missed entries from memory, and a gateway that no longer serves sites waits 15 s for a snapshot
   (aa91296). In a third run, 182,062 sites had a lease after 40 s of load, against 80,157 before, and all twelve gateways had caught up 11 s after the
   last election. The two parts were not measured separately. At 100,000 sites the change gave no clear gain in latency. The largest
   gateway's peak memory through two leader kills fell from 681 to 556 MiB.

## Later work

fan-out-window.md and center-memory.md continue this entry. At aa91296 the slowest site applied an order 5.5 to 6.8 s after a leader kill,
a reserve change had a p99 of 3.8 s, and the rebalance with the leader crash took 25 s. The programs for that run were built before
its rebase, and lacked the changes to the client's site pages that precede it.
