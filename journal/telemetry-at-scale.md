# Readings of a large fleet

## Problem

250,000 sites produce 125,000 readings a second. Each took 41 bytes into every voter, against a budget of 20. A
checkpoint built one Pebble batch of the whole buffer, and its flush and the compactions after it ran beside each
other at full speed. Each checkpoint's chunks overlapped those of the whole hour, so compactions rewrote them many times.

## Log entries

Two random 64-bit identifiers, the boot ID and the meter epoch, were about half of a reading. Neighbors in a batch are
different sites, so only a difference from the same site's previous reading removes them. The floor is about 10 bytes
of real change, plus 3 for the site. The base of the difference is the site's newest reading, which voters already save.

| How a voter knows that its base is the sender's | Result |
| --- | --- |
| The boot ID and the sequence (reasoned only) | Sends one of the identifiers again. |
| One checksum for each batch (reasoned only) | Saves 4 bytes, but one site can then fail the readings of all others (R5). |
| Four bytes for each reading (chosen) | 16.7 bytes a reading. A mismatch fails one reading, which returns as a backlog. |

One of the four bytes is the sequence's low byte, so the common mismatches, a lost and a repeated entry, are certain to
be found. Any other passes with a probability of about 2^-32. Confirmations tell a sender when the cluster version
allows the format, so a gateway needs no control state for it.

## Checkpoints

A checkpoint now writes one table for each partition and ingests them in one step. A full generation takes no further
checkpoint, so a large fleet's chunks overlap nothing and go straight to the last level. A small fleet's are still merged.
The price is disk space, because short chunks repeat their identifiers, and one seek for each minute of a long read.
A partition's marker holds the time range of its readings, so a short read skips the others.

Checkpoints and compactions pause at their file writes, in opposite halves of an 8 ms period. A pause as long as the
measured work was rejected by reasoning: on a busy machine the measured time grows, and checkpoints would fall behind.

## Batches

A site learns that a reading is saved only with its next report, so a small live batch now fills for 500 ms and not
100 ms. A node has two backlog batches in flight and not six, and none is started while a live batch is late.

## Results

Old and new ran alternately on a machine whose load was two to three times its cores, with synthetic readings.
`BenchmarkLargeFleet` has 250,000 sites and covers 4 minutes. The cluster benchmarks run three voters and a gateway in
one process.

| Measure | Old | New |
| --- | --- | --- |
| Log bytes a reading | 41.0 | 16.7 |
| Voter's CPU a reading, without the log, µs | 3.0, 3.2, 3.4 | 2.4, 2.7, 3.3 |
| Of that, applying | 1.2, 1.3, 1.4 | 1.7, 2.0, 2.2 |
| Outbox's CPU a reading, µs | 0.21, 0.22, 0.24 | 0.53, 0.64, 0.72 |
| Disk bytes a reading | 8.4 | 9.4 |
| Live heap for each site when a checkpoint starts, bytes (new: with the outbox's bases) | 1,282 | 1,263 |
| Reading a site's last minute, µs | 432, 490, 720 | 195, 242, 123 |
| Cluster without readings, cores | 0.07, 0.06, 0.07 | 0.06, 0.06, 0.06 |
| Cluster at 4,000 sites, cores | 0.13, 0.12, 0.14 | 0.06, 0.06, 0.06 |
| Cluster at 100,000 sites, between checkpoints, cores | 0.51, 0.47, 0.51 | 0.33, 0.34, 0.32 |
| One-minute backlogs of 75,000 sites through one gateway, s | 8.7, 8.6, 8.5 | 14.1, 13.9, 14.0 |

The log format alone gave the 16.7 bytes and the higher cost of applying. Its run held only one checkpoint, so the two
changes' shares of the voter's CPU are not separated. Ten minutes of 100,000 sites wrote 11 bytes for each 8.9 stored,
where 4 minutes of 250,000 had written 21 for 8.4. The heap of 100,000 sites fell from 1,983 to 1,248 bytes a site.
The collector's headroom comes on top, so the budget of 1.5 KiB resident is probably missed at a checkpoint's peak.

## Wrong guesses and what is left

- Paged tables were expected to make applying faster than two maps. They did not: a reading costs about five cache
  misses either way, and the base adds a checksum. On separate machines, at 100,000 sites, applying took about 3 µs.
  The store now loads the memory of 32 sites together, so that the misses overlap, and tries the last interval of a
  total before searching. At 100,000 sites that cut applying from 1.8, 1.8 and 1.6 µs to 0.9, 1.0 and 0.9, and the
  voter's whole cost from 2.8, 2.9 and 2.6 µs to 1.9, 2.0 and 2.0. The table above precedes this change.
- Ingestion left an empty staging directory in the store, which broke forced recovery until staging removed it.
- The memtables of the two Raft logs take 64 to 79 MB on each voter. In one trial of 160 MB of entries, 4 MiB
  memtables instead of 16 MiB cut the process's peak from 117 to 48 MB, but compacted 323 MB instead of 130. They were
  not adopted, because a control log's large entries might then wait for a flush.
- The audit records of adding 100,000 sites held 39 MB that no checkpoint limit counted. They now count.
- The telemetry leader may still be the control leader. By estimate, leading adds one validation and two sends of 17
  bytes to each reading, a few percent of a core. That did not justify elections that no failure requires.
- Sending a snapshot or a backup, and receiving a snapshot, are not paced.
