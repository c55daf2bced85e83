# A million synthetic sites on several machines

All figures are for [synthetic sites](synthetic-sites.md): three voters with 8 virtual cores each in three zones, and 32 gateways with two cores each, under
`scenarios/multi-machine-synthetic-1m.yaml`. The question was whether shared cores or the leader had kept [750,000 sites](million-sites.md#why-a-million-did-not-start) from starting on one machine.

## Running them apart

A gateway's sites must start after the import, and a cut must reach all gateways together. The fleet status takes seconds at this size, so polling it would have spread a cut
as widely. The collector relays two milestones instead, and each gateway marks its own cut. The checker takes the injection and the removal from the first gateway to the last.

## The first run

At 626212cd the fleet **started and then failed**. The import took 69 s and had three elections. All sites were leased 47 s later.

| Time since an order without a fault, 280 orders, ms | Limit | p50 | p90 |
| --- | --- | --- | --- |
| At the leader | 1 | 14 | 217 |
| Planned | 10 | 208 | 618 |
| Committed | 35 | 361 | 942 |
| Applied | 40 | 451 | 1,024 |
| Half of the gateways fed | 50 | 322 | 759 |
| 90% of them | 50 | 492 | 1,074 |
| The last one | 50 | 513 | 1,102 |
| 99% of the setpoints at their sites | 130 | 1,480 | 3,480 |
| Settled | 130 | 3,108 | 109,207 |

The limit counts 90,000 moved sites at 1 kB each and 10 GB/s, a round trip of 20 ms and an fsync, 10 ms to the gateways, and up to 75 ms of the link. The rows of the gateways and the sites cover only the
orders that reached them.

| Until 90%, in percent of a core | Computing | In the kernel | Collecting garbage | Waiting for a core | In fsync | The machine was idle for |
| --- | --- | --- | --- | --- | --- | --- |
| Leader | 383 | 41 | 60 | 103 | 2 | 31% |
| A follower | 157 | 37 | 32 | 24 | 1 | 62% |
| A gateway | 49 | 7 | 1 | 8 | 0 | 82% |

The gateways had no long tail: the last was 20 ms behind 90% of them. **Every machine waited for the leader, and the leader for its own lock.** From 100 s on its statuses were late for good, the fleet's power stayed near zero for two minutes,
5 million renewals were late, and 71% of the reads failed. After the crash it lost nearly all leases, for the causes in [leader-takeover](leader-takeover.md).

## Causes

From the leader's profiles, in percent of one thread.

| Serial resource | Before 100 s | While late | Change |
| --- | --- | --- | --- |
| The goroutine that decodes and stores statuses, without its waits for the lock | 56 | 31 | Small batches of different gateways are decoded in parallel too. |
| Storing, under the lock | 25 | 22 | Half of it was one cache miss, for the revision that the view's copy reads. It is prefetched. |
| Planning, under the lock | 38 | 58 | A node's watermark is found by index (5 points), and its sites in a dense list (3 points). |
| The supply for estimates, under the lock for reading | 10 | | It lasts 20 s at this size, and not 5 s. |
| The read replica: verdicts, allocation, status and alarms | 71 | | Each pass uses half of the processors. |
| Applying readings | 64 | | See [million-sites](million-sites.md#applying-readings). |

The last three rows are means over 100 s that include the start of the late period.

**Why it did not recover.** One turn of the lock stored at most one decoded group, which took 40 ms. Late statuses made sites unresponsive, so a round examined most of the fleet and held the lock for 150 to 300 ms.
That admitted about 300,000 statuses a second of the 500,000 that arrive, so they stayed late. The [longer holds](leader-overload.md) for late batches never applied beyond one group. A group may now have a quarter of the fleet.

**Why the import caused elections.** `memmove` was 13% of the profile, beside threads that spun while stopping the world. The runtime cannot preempt one copy, and appending to a table of 500 MB
both starts a collection and makes such a copy, into pages that have yet to be mapped. The copy for each snapshot did the same. Both now copy 1 MiB at a time. The snapshot's encoder still grows its buffer of 260 MB in single copies.

**Garbage.** The leader allocated 300 MB a second and collected every 4 s, at 2.2 core-seconds each. The interval now grows with the heap, within the same limit of 40%.

**Wrong guesses.** I expected settlement and the readings to break the million first, and began with them. The collapse came three minutes before the first settlement of an interval with orders.
The warnings `audit record not yet saved` looked like a loss, but are the log's copy of each refused request.

## The second run

At fed22424, with those changes and [bounded lease rounds](leader-takeover.md), the fleet **failed again**, from the same second. The hosts of the gateways withheld 14% of their CPU time, and up to 46%.
A starved leader handed over at 58 s, and its successor's machine needed about twice as long for each cache miss as the first run's leader.

| | First run | Second run |
| --- | --- | --- |
| Settling without a fault, p50 | 3.1 s | 162 s |
| Planned; applied; last gateway fed, p50 in ms | 208; 451; 513 | 457; 664; 730 |
| Late renewals; false splits | 5,054,147; 20 | 5,680,523; 0 |
| Failed reads | 71% | 82% |
| Leader computing; waiting for a core, in percent of a core | 383; 103 | 425; 225 |
| Voters' peak memory | 31.6 GB | 39.0 GB |

**The trigger** is in the seed: seven orders from 99.4 to 101 s, with steps of up to 100 GW, which is about half of the fleet's rating. One round moved 280,000 sites, and held the lock for 1.05 s.

**My first explanation was incomplete.** Planning now took only 30% of the lock, and the fleet still delivered nearly nothing. Two further limits explain that. They are read from the profiles and the code, and no run has isolated either.

| Limit | Evidence | Change |
| --- | --- | --- |
| The statuses had no spare capacity with which to catch up. | Storing took 31% of the lock. Looking up each site's rating was over half of decoding, and held a lock for which entries waited up to 310 ms, under the leader's lock. | Up to half of the processors store a batch, by blocks of sites. Ratings have a dense copy, which is read 256 at a time. |
| A planner examined 16,384 changed sites in a round, or 2,048 beside an order. | An order that the fleet cannot meet visits every site, and so pauses corrections for over 0.5 s. With an order each second, about 12,000 sites a second could become responsive again. The same limit held back renewals, of which a third took place. | A rare round examines the reports of the time since the previous one, for up to 0.75 s. `TestRoundsOfOrdersAloneEndABacklog` shows it. |

A round without an order now does so only if the previous one has left a backlog, so the round after a single stall is as small as before.

**These two changes have no measured gain.** Two runs with them on a shared machine were invalid, because the gateways lagged by 11 s at 450,000 sites and by 3.9 s at 350,000. In the second, all leases ended after the leader's
crash, rounds held the starved leader's lock for up to 1.6 s, and the fleet recovered. The same scenario had passed without the two changes while the machine was less busy. So larger rounds may also cost a starved leader something.
A comparison of 300,000 sites whose voters shared one core for 9 s gave no verdict, because its timeout of 80 s ended all six runs.

## The third run, and half a million

At bb6314f8, with the changes above, **the million failed again, and 500,000 sites passed** on the same voters. Those had 32 gateways on 16 machines. Each size ran once.

| Time since an order without a fault: p50 (p90), ms | 500,000 | 1,000,000 |
| --- | --- | --- |
| Has the leader's lock | 4 (11) | 129 (567) |
| Planned | 22 (41) | 530 (1,488) |
| Applied | 49 (74) | 732 (1,906) |
| Half, 90% and the last of the gateways fed, p50 | 72, 81, 90 | 718, 1,011, 1,118 |
| 99% of the setpoints at their sites | 184 (264) | 1,080 (2,840) |
| Settled | 201 (352) | 5,722 (128,707) |

| Until 90%, in percent of the cores: computing, kernel, disk, withheld, idle | 500,000 | 1,000,000 |
| --- | --- | --- |
| Leader | 34, 12, 1, 1, 52 | 44, 16, 1, 6, 34 |
| Followers | 9, 11, 1, 15, 64 | 33, 18, 1, 23, 26 |
| Gateways | 20, 12, 0, 11, 57 | 23, 8, 0, 10, 59 |

At 500,000 sites, eight orders took over 500 ms: five after 90% of their setpoints had arrived, two in bursts, and one in the feed. At a million, the leader was a third idle while orders waited for its lock, and the
feed was the long phase of 116 orders. The followers now carry the feed, and one of them stalled while its host withheld up to 54% of its time. Renewals were late from 29 s on, 7.0 million in all, and at one time no share was leased.
So the last changes show no gain. They were later narrowed (8f827769), and that code has not run at either size.

## What stands in the way

| Limit | Measurement | What would remove it |
| --- | --- | --- |
| Every status reaches the leader, and is copied four times, at 580 bytes. | 0.9 to 1.4 µs to decode and store one, of which 500,000 arrive each second. Nothing slows a gateway's stream to what the leader takes. | [Statuses that stay at the gateways](million-sites.md#what-remains) |
| A round for the whole fleet holds the lock. | 0.2 to 0.4 s for a correction that finds no sites, and 1 s for a large order outside the pool | Corrections that skip unresponsive sites, and cells |
| Memory | The leader's live heap is 6.4 GB and a follower's about half, against 32 GB for the whole center. | One copy of the state and of the statuses |
| A rebalance writes an audit record for each weight. | Its ten requests took 85 s in the first run. | One record for a request |
| `verify` holds every real site's history. | 250,000 sites need 5 GB of disk and up to 28 GB of memory, so a million would need 20 and about 100. | [Checks on the site machines](large-history.md#options) |
