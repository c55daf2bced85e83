# Telemetry disk format

## Problem

4,000 sites produce 173 million readings a day. The targets are 12 bytes a reading on disk, one site's day within
100 ms, and 50,000 readings a second with a few KiB of memory for each of 100,000 sites. The format is permanent.

## Encodings measured

Bytes a reading for one hour of 100 synthetic sites (`readingGenerator` in the tests), values only, compressed in
32 KiB blocks. "Rows" is each reading's difference from the previous one. "Columns" chooses linear, delta or
delta-of-delta for each column.

| Readings in a value | Rows | Rows, snappy | Rows, zstd | Columns | Columns, snappy | Columns, zstd |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 46.9 | 26.3 | 17.5 | 58.9 | 29.3 | 18.4 |
| 15 | 17.1 | 12.1 | 10.0 | 13.1 | 10.9 | 9.0 |
| 60 | 15.5 | 11.1 | 9.1 | 10.4 | 9.1 | 7.6 |
| 120 | 15.2 | 10.9 | 8.9 | 10.0 | 8.8 | **7.3** |
| 450 | 15.0 | 10.7 | 8.7 | 9.7 | 8.6 | 7.1 |

A key for each reading misses the target before the key is counted. At 120 readings, columns alone save 5.2 bytes,
zstd alone 6.3, and both 7.9. Going on to 450 saves 0.2 more and needs almost four times the memory and log replay.
So a checkpoint runs every 4 minutes, which is 120 readings. The design was chosen by estimate first; this table
confirmed it, and showed that rows with zstd would also have met the target, with less margin for noisier data.

Rows remain the format of log entries and memory buffers, because they can be appended to.

The Raft log since the last checkpoint is held in memory. At 100,000 sites, 4 minutes would be 480 MB, so a
checkpoint also starts at 256 MiB, about 66 readings a site.

## Options only reasoned about

- **Site first in the key.** A day is then one seek instead of 24, but each checkpoint overlaps every table of the store
  and retention needs a deletion for each site. With the hour first, new keys are adjacent.
- **Sealing each site's chunk when it is full.** This spreads the writes, but the log can then be compacted only up to
  the oldest open chunk, and replay must know what each site has on disk. One atomic batch has one applied index.
  That also makes it safe to store totals as additive merge operands, which must not be replayed twice.
- **Summing sites for fleet totals.** A day would read 100,000 keys. The fleet is instead stored as one more site.
- **Restoring a snapshot into a second database and renaming it.** `IngestAndExcise` replaces all keys in one step.
  A test simulates power loss before each file system write of a restore, and finds only the old or the new state.
- **`internal/codec` for values.** It did not exist yet when the store was written. Flat varint lists suit column arithmetic
  and keep the disk format independent of the wire's, but the site state would be shorter as a codec layout.

## Remaining cost

Compaction rewrites the current hour: the first full-day run wrote 34 bytes for each 7.5 stored, about 70 kB/s in
real time. One site's day takes 18 to 31 ms in the median and has not been profiled. Later figures are below.

## Benchmark results

```sh
CGO_ENABLED=0 GOMAXPROCS=4 go test ./internal/center/telemetry -run '^$' -bench . -benchtime 1x -timeout 30m
```

The machine was a 32-vCPU AMD EPYC with other load. Readings are synthetic: a 200 kW battery with a random setpoint
about every 5 s, and noise of 100 W in power, 1 kW in load and 2 ms in time. Real sites may compress differently.
Disk figures exclude the Raft log, which takes about 42 bytes for each reading since the last checkpoint,
plus 32 MiB. Queries read through the operating system's page cache.

| Case | Measure | Each run |
| --- | --- | --- |
| One day of 4,000 sites | Disk bytes a reading | 7.5, 8.1 |
| | One site's day, median / worst of 100 sites, ms | 31 / 80, 18 / 55 |
| 10 minutes of 100,000 sites | Disk bytes a reading | 9.5, 9.3 |
| | Store heap before a checkpoint, bytes a site | 1,895, 1,895 |
| | Apply and checkpoint time, µs a reading | 1.7, 1.9 |
| Three voters and a gateway in one process, TLS and fsync | Saving a backlog of 360,000 readings, s | 0.89, 0.83, 0.82 |
| | Live readings of 100,000 sites, thousands a second, over 5 s | 396, 412, 428 |
| 1,000 sites, 6 h retention, from 12 h to 48 h | Disk, MB | 96 to 107 |
| | Heap, MB | 18.8 to 19.2 |

## Ingest limits

Any node accepts readings and sends them to the telemetry leader in batches, every 100 ms. A batch is one log entry,
confirmed once it is committed. Saving is idempotent, so a node sends an unconfirmed batch again after 1, 3 and 7 s,
and when it learns of a new leader. After an error the site keeps the readings and sends them as a backlog.

| Limit on each node | Live | Backlog | Beyond it |
| --- | --- | --- | --- |
| Batches in flight | 16 | 6 | Later batches wait. Live batches are sent first. |
| Unconfirmed readings | 524,288 | 524,288 | `ErrOverloaded` |
| Time until confirmation | 10 s | 10 s | `ErrTimeout` |
| Readings in one submission | 16,384 | 16,384 | `ErrInvalidArgument` |
