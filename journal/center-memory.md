# Center memory for each site

## Problem

At 100,000 sites the 15 nodes had 92 to 94 KiB of resident memory for each site. The target is 64. Heap profiles gave:

| Live data | Size | On |
| --- | --- | --- |
| A connection; a site has two | 10.7 KiB: TLS buffers 3.5, parsed certificate 3.1, cipher states 1.7, session 1.1, `tls.Conn` 0.9 | One node each |
| Contact table; sites and ledger | 31; 28 MiB | Every node |
| Telemetry not yet in blocks; Pebble; log entries | 159; 79; 34 MiB, two minutes after the start | Each voter |

Go's collector then doubles all of it.

## Options

| Option | Gain by itself | Outcome |
| --- | --- | --- |
| Release the certificate after admission (21ba3f3) | A connection takes 7 KiB. Largest node at 16,000 sites: 569, 574, 577 MB before and 502, 509, 498 after. | Kept at first, then reverted |
| A lower `GOGC` | In one run of 99,000 sites, gateways had 398 to 400 MiB at 100 and 270 to 272 MiB at 35. The collector took 1% of their core at 35. | Kept, as 40 from 50,000 sites (9fc8e3e) |
| A contact table of only a gateway's own sites | About 5 KiB for each site, by calculation | Reasoned only. All readers index the table by site. |
| X25519 without ML-KEM | The ClientHello of 1.5 KB sets the size of both TLS buffers. | Reasoned only. It weakens the key exchange. |
| Encode a status batch once, not for each voter | The largest source of a gateway's garbage | Reasoned only. It can save at most part of that 1%. |

Together the two changes give 56.1 to 56.7 KiB in seven runs, against 92.5 and 91.9 at 34f0332 on the same machines.
With the same probe interval the center used 7.1 cores, against 7.0 and 7.1. The effect of `GOGC` on latency was not isolated.
Smaller fleets kept Go's default at first, and now use 60. Three nodes of 4,000 sites had peaked 5 to 11% above a6bdb883, and are now [7 to 11% below it](earlier-figures.md#cpu-and-memory),
together with smaller connections. Collections take 2% of their CPU time.

`crypto/tls` has no call that releases the peer's certificates, and says not to modify those of `ConnectionState`. The node
clears the two slices and leaves the certificates themselves alone. In Go 1.26's source a server allocates both slices for each
connection, and without session tickets it never reads them after the handshake. If a later version copies them, the gain is lost.
The clearing was later removed, because it relied on behavior that `crypto/tls` does not promise. That returns about 3 KiB
for each connection, or 6 KiB for each site. The figures above were not measured again.

## At 250,000 sites

The targets are 32 KiB a site, and 48 with tariffs. They sum each node's peak, so every voter that has led counts as a leader.
A follower had 3.7 KiB of live heap for each site, a leader 6.1, and a gateway 7.4 for each of its own sites. Tariffs add 6.4 KiB of history on
the followers, and took 4.9 more on the leader.

| Change | Gain by itself | Cost |
| --- | --- | --- |
| An outlook stores each run of equal values once | In `BenchmarkBlock`, which has a month of noisy load, a plan takes 1.5 kB, of which the outlook took 3.2 before. Sending takes 15 to 16 µs and not 28 to 30, and receiving 5 and not 12 | A day-ahead request for 250,000 sites takes 0.25 to 0.6 s longer: acceptance 0.84 to 0.91 s and not 0.55 to 0.60 |
| A connection drops its closed `net.Conn`, its secret, idle buffers, decoded messages and three `rate.Limiter`s | 1.4 kB of 7.4, by the sizes in the heap profile. A gateway of 10,000 real sites had 137 MB of anonymous memory and not 152, in one run each | None measured |
| A fixed headroom of 20% on voters | With the outlooks, the voters of 100,000 synthetic sites with tariffs peaked at 3.8 GB and not 4.6, in one run each | In a failover a leader collected twice a second, on 1.4 cores and 1.9 more that were idle. Replaced |
| Headroom for 3 s of allocations, from 20 to 40% | A steady node has the gain above, and a busy one the earlier cost | The peak of a fault remains |
| A Bloom filter on the logs' tables | `BenchmarkReadEntries`: 0.14 s and 0.19 GB of garbage, and 3.5 to 3.8 s and 10.3 GB before | 10 bits an entry |
| Parsed chunks reuse their values | 33 kB less garbage for each site and settled interval, and no change in time | |

The filter was found in the allocation profile of that failover. Every write also saves the keys before and after the entries, so each table spans all
indexes, and a read for a lagging follower loaded the first block of every newer table: 5 GB in 5 s.

The voters of 250,000 synthetic sites then peaked at 18 KiB a site before the first fault, and at 25 through three changes of the leader. With tariffs and
no fault they peaked at 34 KiB, against 46. Those sites have no load history, so their outlooks are about 0.7 kB smaller than real ones. Each figure is one run.
Sixteen gateways with real sites add 15 KiB in a steady state, and 19 at the peak of a mass reconnect, before the adaptive headroom.

| Left | Size |
| --- | --- |
| A status of 544 bytes is in the leader's table, its read view and its decoder, and in a gateway's session, outbox and encoder | 3.5 KiB a site, and 0.6 on each follower |
| A gateway keeps the outbox entry of each site that has left it | About half as many again as its own sites |
| The earnings of two months | 1.2 to 1.8 KiB on the leader |
| Each process maps 33 MB of its program | 2.4 KiB with 19 nodes |

## Why 32 KiB is missed

A run of 250,000 real sites at 626212cd peaked at 55 KiB a site: 34 on the voters, and 21 on 21 gateways. The target allows 8.2 GB in all.

| Live heap of its leader | MB |
| --- | --- |
| The state and its read replica | 410 |
| Statuses: the table, the read view and the decoders' bases | 490 |
| Telemetry and Pebble | 350 |
| Inputs of dispatch, allocation and estimates | 350 |
| The rest | 220 |
| During a checkpoint, a clone of the state and its encoding | About 450 more |

Each voter leads once, so the three need 5.5 GB before any headroom or checkpoint. A gateway has about 6 KiB of live heap for each site, in some twenty objects of which the largest
is a fifth, and about 50 MB whatever its size, 36 of them the program. Fourteen gateways therefore need 2.3 GB. **The sum leaves the collector 5%**, so the target needs another layout:
a status that is far below 544 bytes, and a checkpoint without a clone.

| Tried | Result |
| --- | --- |
| Recycling the allocator's slices | Kept. At 100,000 sites a pass allocates 4.8 MB and not 10.6, or 0.9 and not 3.2, in the same time. |
| Headroom for 8 s of allocations and not 3, to halve the leader's collections | Not kept. With synthetic sites, once each, it collected for 28% of the orders' time and not 31%, and the voters peaked at 5.5 GB and not 5.1. |
| One buffer for a backlog's decoded statuses, sized from the chunks' lengths | Not kept. Small records overflowed it, and `BenchmarkStatusBacklog` took 265 ms and not 168. |
| Huge pages on gateways | Kept. The peak is [unchanged](gateway-packets.md#a-gateway-of-a-large-fleet). |

## The voters' peaks at d5ba740b

250,000 real sites peaked at 60 KiB a site: 9.8 GB on the voters, and 5.5 GB on 21 gateways. The leader's live heap was 1.7 GB, and a follower's 1.05. Without a fault they peaked at 3.1 and about 2.3 GB.
That fits a checkpoint, whose copy adds 0.45 GB to the live heap while its allocations raise the headroom from 20 to 40%.

Raising the headroom only for allocations that last 4 s was tried, **and not kept**. With 250,000 synthetic sites through three faults, the voters peaked at 8.4, 7.5 and 7.8 GB, against 8.3, 8.6 and 8.6.
But all six runs were invalid for lack of cores, the [congestion control](overload-recovery.md) differed too, and one of the three had an order of 11.9 s in the leader's freeze. It would save at most 4 of 60 KiB.

The leader's 1.8 cores had no large part: planning 12%, the reserve task 10%, the API 10%, statuses 9%, garbage collection 8% and settlement 5%. A fifth of its garbage is the supply of `readCapability`.

## Still open

Through a mass reconnect and two leader kills the sum peaked at 69 KiB, and at 72 while all telemetry was read back.
No run lasted more than six minutes.
