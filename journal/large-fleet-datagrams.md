# Datagrams at 100,000 sites

## Problem

On the reference link (100 ms, 50 ms of jitter, 2% loss), the targets for 100,000 sites on 24 cores are a settling p99 of 500 ms,
6 cores and 32 KiB for each site. The first run with datagrams had an apply p99 of 1,172 ms and used about 15 cores. **All three are
still missed**; docs/multi-machine.md has the final figures, and overload-collapse.md the failures.

## Roofline

The load is 0.46 orders and 20 reserve changes a second. Rates are for one site and one second.

| | Least | First run | Now |
| --- | --- | --- | --- |
| Packets from the site | 1.2: reports 0.5, renewals 0.22, orders 0.46 | 2.8 | 1.9 |
| Packets to the site | 1.6, with one copy of each order | 3.1 | 2.3 |
| Send calls on the node | 0.05, in batches of 32 | 3.1 | batched; not counted |
| Bytes into each voter | 200, at 170 for a status | 400 | 290 |

I did not count the remaining excess by kind. From the code it is early reports, the status after a confirming Receipt, and retries.

A send costs 7 µs on these virtual machines, in a batch or not, and a received packet about 7 µs with its decoding. That is 2 cores for the
least traffic. Three voters each decode every status (0.8 cores together) and store every reading (0.5). A gateway without sites uses
0.11 cores, which is 1.6 for 15 nodes. The leader's passes add 0.5. So 6 cores would leave almost nothing for TLS, the API and garbage collection.

| Stage of an order; `BenchmarkStagesOf100000Sites` where not noted | ms |
| --- | --- |
| Wait for a dispatch and lease scan; an allocation; a split check | up to 25; 23; 2 |
| Plan; encode 400 kB | 39; 4 |
| Commit and reach the gateways (round trips, and 4 MB out of the leader; estimated) | 50 to 130 |
| Decode; apply | 3; 2 |
| Send to 6,700 sites, then the copies (from the profile) | 67 + 67 |
| Network, one way | 50 to 75 |

A lone order therefore needs 300 to 400 ms, and got 340 to 600. One that follows another within half a second meets 17 MB of statuses on
their way into each voter, and takes 650 to 1,000 ms.

## Changes

Each row is one fresh run of 28 s with the same 11 to 13 orders, and includes the rows above. Apply latency is from a tenth of the sites.
Machines differ by more than some of these steps, so read only the large differences.

| Build | Apply p50; p99, ms | Median order's p99 | Cores of a gateway; of the 3 voters | MB/s into a voter | Gateway MiB |
| --- | --- | --- | --- | --- | --- |
| Datagrams as first built | 375; 1,172 | 806 | 0.65 to 0.72; 6.5 | 40 | 490 |
| Evidence from reports; one encoding for all voters | 330; 1,042 | 534 | 0.45 to 0.52; 5.5† | 28 | 495 |
| Batches 25 ms apart, half the scans, status passes a tenth of the time | 297; ‡ | 441 | 0.42 to 0.56; 5.4 | 28 | 490 |
| Sparse contact table, less garbage, batched sends, admission lock | 325; 851 | 576 | 0.41 to 0.47†; 5.5 | 29 | 390 |

† One node had no sites, so the others had more. ‡ My script cut off the first order's records.

Gains by themselves, from a gateway's or a voter's profile:

- One encoding for all voters: 1.65 to 0.53 s of 28, with a third to a half fewer statuses.
- The sparse table: 68 MB of live heap on each gateway, and 100 MiB resident.
- Fewer allocations and the codec's fast path: `BenchmarkGrantAndStatus` took 13.3, 8.9 and 9.9 µs before, and 10.8, 7.8 and 6.2 after.
  The collector's time on a gateway fell from 1.7 to 0.8 s, part of it from fewer statuses.
- Batched sends: 7.3 to 7.0 µs for a packet. I expected a third. The cost is in the kernel's path, not in the call.
- One acquisition of the lock for all waiting batches, and preallocated bids: not timed alone. Before them, a trace of 6 s had the 14
  connections wait 44 s for the lock, and estimates made 9% of the leader's garbage.

## Tried without gain

- 60,000 packets a second instead of 150,000 removed the leader's drops (451 a second to 0). Latency was worse, p99 1,407 ms, but that run
  also had a trace and a telemetry checkpoint. The rate stays.
- Transparent huge pages changed the CPU of idle voters by -15% to +8%.
- Restarting the center between trials was a mistake. Gateways returned over 22 s, because a voter encodes one snapshot in 2.2 s, and the
  first nodes kept up to 16 times the sites of the last. Nothing moves sites back to an emptier node.

## Not built

- Statuses between reports only to the leader, or as deltas between nodes. A voter's inbound traffic is the first limit.
- Voters without sites. A fan-out, the collector and a checkpoint together fill the leader's four cores.
- A record layer outside `crypto/tls`. Its buffers and certificates are 130 of a gateway's 220 MB of live heap.
- A new leader's first economic plan, and earnings beside orders, were not measured: these scenarios have no tariffs.
