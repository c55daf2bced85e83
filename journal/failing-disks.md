# Slow, full and corrupt disks, and the log's memory

## A stalled leader

We delayed `fdatasync` of one log on the control leader by 14 s, with `strace -e inject`, under 2 orders a second to 40 sites.
Each row is one run of 72 orders.

| Log and rule | Slowest order | Slowest envelope | Checker |
| --- | ---: | ---: | --- |
| Control: stop responding after 5 s | 6,889 ms | 6,911 ms | Pass |
| Also resign after 800 ms if the others have committed | 1,263 ms | 5,075 ms | Two late renewals |
| Also hand over the sites then (chosen) | 849 ms | 849 ms | Pass |
| Telemetry: hand over after 5 s (chosen) | 23 ms | 25 ms | Pass |

We had assumed that a leader's own disk hardly matters, since the followers form a majority. But the library applies only locally
durable entries, so such a leader answers nobody.

Each handover needs evidence that other voters are healthy. Otherwise a stall of all telemetry disks would make every node refuse
its sites, and telemetry would stop control.

A full disk is tested with a file size limit of 0, which needs no root. The error is `EFBIG`, not `ENOSPC`. The node exits,
because Pebble cannot continue after a failed log write.

## Corruption

Inverting each byte of a small log store in turn found 47 that kept a node from starting for good. All were in the comparer and merger
names of Pebble's `OPTIONS` file, which has no checksum. They now count as corruption.

## Memory of the log

The whole uncompacted log was in memory, and telemetry compacts only every 256 MiB.

| Option | Result |
| --- | --- |
| Checkpoint more often, or drop old entries from the library's log (reasoned only) | At 100,000 sites, 32 MiB is about 16 s of readings. A longer restart would copy the whole store. |
| Let the library read from Pebble (reasoned only) | Disk reads under the mutex that heartbeats need. |
| Chosen: evict an entry's data and keep its length; a goroutine reads it back before sending | See below. |

`BenchmarkUncompactedLog`, 240 MiB of entries, three alternating runs: the heap was 276, 287 and 284 MB without eviction, and 38, 53
and 46 MB with it. The runs took 1.90 to 1.95 s and 2.04 to 2.29 s; we did not profile the difference. A start still reads the whole log.

## Disks that are slow but not stalled

The rules for a stalled leader needed one write of 800 ms. A disk that is capped at 30 or 50 IOPS needs several hundred
milliseconds for each write and rarely reaches that limit, yet its node applied every entry that much later. A third of the
sites then got each envelope late, and the leader kept moving their power.

| Option | Result |
| --- | --- |
| A lower limit for the handover (reasoned only) | Any limit leaves a range of disks below it, and moves thousands of sites at each short delay. |
| Apply committed entries before the local write completes (chosen) | A majority has saved them, so L1 holds. The library gets `MsgStorageAppendResp` at once; acknowledgements and votes still wait. |

Three changes came with it, and were not measured separately. A leader resigns on accumulated lag. The window of
unacknowledged appends grew from 256 to 4,096 messages. A node hands over its sites only if that window is full.

The runs had 3 voters of 4 cores and 4,000 sites in 16 processes on 4 more virtual machines, whose processors and tunnels vary.
The load was 2 orders, 20 reserve changes and 200 reads a second for 45 s, with the cap from about the third second.
Each cell has three runs, which alternated between 74a05a9 and the same dispatch logic with this change.

| Capped disk | Version | Apply p99, ms | Settling p99, ms | Time off target, % |
| --- | --- | --- | --- | --- |
| Leader, 30 IOPS | Before | 2,174; 2,123; 2,489 | 11,048; 11,017; 5,440 | 29; 31; 30 |
| | After | 68; 49; 52 | 119; 110; 483 | 7; 5; 6 |
| Follower, 50 IOPS | Before | 759; 814; 864 | 18,780; 5,863; 16,040 | 82; 76; 86 |
| | After | 51; 45; 47 | 85; 114; 84 | 5; 5; 5 |

Every run before had a tracking violation, and none after. The capped leader resigned within 1 s in all three runs.
Settling p99 is the worst of 73 orders. The 483 ms was not traced.
With lease timetables (ceb8571), one run each gave a settling p99 of 498 and 118 ms, and no violation.

Eviction used to replace the data of entries that the library also held. The library's storage now holds placeholders
from the start, and `Entries` substitutes the resident ones.
