# The speed of backup, restore and replica changes

## Problem

The `cluster` commands had never been timed on a large fleet. On 40,000 live sites with 60 to 100 s of history (16 cores, three runs each):

| Command | Before | With file copies and concurrent writers |
| --- | --- | --- |
| `status`, `transfer-leadership`, `add`, `replace`, `remove` | 18 to 81 ms | Not changed |
| `init`, five voters | 218 to 364 ms | 74 to 333 ms |
| `backup` | 3.1, 3.8, 3.4 s | 2.1, 1.3, 0.8 s |
| `restore`, five voters | 8.3 to 8.6 s | 0.31 to 0.39 s |
| `force-recovery`, five voters | 15.9, 16.8 s (two runs) | 1.7 to 2.0 s |

We expected poll intervals, and found none that mattered. The time was compression. A backup decoded zstd blocks and deflated the keys, at
5 MB of output a second: five hours for a week of 40,000 sites. A restore inflated and compressed everything again for each voter in turn.
The runs before and after were not alternated.

## The backup's format

| Option | Result |
| --- | --- |
| The key stream with parallel zstd | Reasoned only. The scan alone took 9.4 s for 1.3 GB, and compression would use several cores of a live voter |
| Pebble's files, from a hard-linked checkpoint | Chosen. The backup now depends on Pebble's format, as the disks already do |

A file copy would carry a corrupt block into the backup under a valid ZIP checksum, where the scan used to find it. The voter therefore checks each
block's own checksum, without decompressing it. A forced recovery does the same, for live tables only: an interrupted compaction leaves incomplete ones.
Hard links between the restored voters would save four copies, but then one damaged file damages every voter that stays on that disk.

## Each further change alone

| Change | Effect |
| --- | --- |
| HTTP/1.1 instead of HTTP/2, 1.3 GB, alternating | 8.7, 7.0, 7.3 s to 3.4, 4.0, 4.4 s. `cat` and fsync took 2.3 to 2.6 s. A read timeout replaces HTTP/2's ping |
| A 4 MiB write buffer in the client | Slower, against our guess: 5.0, 5.0, 5.5 s. Dropped |
| That, and `sync_file_range` after each write | 6.3, 6.8, 6.9 s. Dropped; the final fsync costs only 0.3 s |
| Snappy instead of zstd for the checkpoint that a command waits for | With 2 minutes of 40,000 sites in memory, 2.4 to 3.2 s became 1.1 to 1.8 s; with 4 s, 0.81 to 0.89 s became 0.43 to 0.56 s. Those tables are 37% larger until a compaction |
| Both logs replayed at once | `force-recovery` 1.9 to 2.0 s became 1.6 to 1.7 s |
| Four table writers in a replica that receives a snapshot | 1.3 GB in 61 s (one run) became 19 s (two runs) |

The last matters beyond speed. The leader keeps 2 GiB of log for a follower, 42 minutes at 40,000 sites, and a week's store would have taken 70 minutes:
the replacement would never have ended. This is calculated, not observed. The limit is now near 50,000 sites. A longer log was rejected, because a restart reads all of it into memory.
Sending files to a new replica would lift the limit, and needs a new wire format and an atomic exchange of an open store.

## Left above 1 s

At 40,000 sites `force-recovery` replays up to 4 minutes of log on one core, and a backup converts the same readings from memory. Two remedies were only reasoned about.
Passing the log on to the new voters shortens the command and delays their start by as much. A second disk format for readings in memory helps only a store of
a few hundred megabytes, which such a fleet exceeds within its first hour.

## Time for a large store

These operations grow with the stored telemetry.
The store held one day of 4,000 sites (173 million synthetic readings, 1.3 GB). Three voters, 4,000 live sites and the command shared
one disk on a busy 32-core machine. The source files were evicted from the page cache before each copy and command.

| Operation | Each run, s | MB of store a second | Plain copy with fsync, s |
| --- | --- | --- | --- |
| `backup` | 3.4, 4.0, 4.4 | 290 to 380 | 2.6, 2.6, 2.3 |
| `restore` for five voters | 2.8, 2.6, 2.8 | 460 to 500 | 3.4, 3.8, 4.0 (five at once) |
| `force-recovery` for five voters | 3.1, 3.0, 2.8 | 420 to 460 | The same |
| A new replica, from its start until it votes | 18.6, 18.7 | 70 | |

`backup` and `force-recovery` also convert the readings since the last checkpoint, at most 4 minutes of them. At 40,000 sites that takes seconds.
The median `orders place --wait 0` took 42 ms during these backups, and 38 ms between them.

The leader keeps 2 GiB of log for a replica that is receiving its store. If more arrives during the copy, the copy starts again.
By calculation from the rate above, a fleet of over 50,000 sites needs a reading retention below 7 days to replace a replica: about 2 days at 100,000.
