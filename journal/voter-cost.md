# What telemetry and the logs cost a voter

## Problem

In a profile of 12 s at 100,000 sites, a third of a follower's CPU went to a telemetry checkpoint, mostly to zstd. That
overstates it: the checkpoint took 4 core-seconds, and one is due about each minute. Of the follower's 505 MB of live heap,
the telemetry store had about 140, the sites and the ledger 96, the logs' memtables 80, the status table 58 and the logs'
newest entries 32.

## Compression

`BenchmarkLargeFleet` with 100,000 sites ran three times alternately on a busy machine. Old blocks stay readable.

| Blocks | Voter's CPU for a reading, ns | Disk bytes for a reading |
| --- | --- | --- |
| zstd, level 3 | 1,950, 2,125, 1,863 | 8.92 |
| zstd, level 1 (chosen) | 1,787, 1,668, 1,527 | 9.04 |
| Snappy | 1,442, 1,324, 1,117 | 11.10 |

Snappy would save three voters another 0.5 µs for each site and second, which is 1% of the center's target. It takes 23%
more disk, and leaves little of the 12 bytes that a reading may have.

## Memtables

An [earlier trial](telemetry-at-scale.md) of small memtables compacted more, and left it open whether writes would wait for
a flush. Both follow from limits that count memtables and tables, so this change raises those too. `BenchmarkLongLog` ran
three times alternately, for one log.

| Memtables | Live heap, MB | Compacted, MB | Saving an entry: p99, ms | Worst, ms |
| --- | --- | --- | --- | --- |
| 16 MiB, Pebble's limits | 49, 51, 52 | 173 | 5.2, 4.0, 6.1 | 29, 24, 17 |
| 4 MiB, limits about eight times as high (chosen) | 24, 20, 20 | 34 | 5.1, 5.0, 5.8 | 19, 28, 31 |

A voter has two logs, so it should save about 60 MB of live heap. That was not measured on a whole cluster.

## Left

- Checkpoints twice as often would save about 25 MB, by calculation. Each chunk repeats its identifiers, so disk use would grow.
- A follower allocates a status record for every site, although only the leader receives statuses.
- The collector takes 4 to 7% of a voter's CPU, so less headroom would trade one missed target for the other.
