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
