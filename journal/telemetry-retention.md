# Telemetry retention

## Problem

Disk use must level off, and a stepped wall clock on a node or a site must never delete or refuse fresh data.

## Which clock

Only the last option was built.

| Option | Result |
| --- | --- |
| The leader's wall clock | A forward step deletes everything. |
| The newest or the median reading time | A node stepped back stamps fresh readings as expired. |
| Elapsed monotonic time in each log entry | Safe, and equal on all voters if the settings are replicated too. More protocol, for data that has expired anyway. |
| Each store's running time, saved in checkpoints and snapshots | Chosen. Downtime and crashes can only delay a deletion. |

Each partition (an hour of readings or a day of totals) has a marker with the running time of its last write.
One site's six-day backlog would then keep six days of the whole fleet for another week. So reading partitions also carry
the generation in which they were written, and late data expires separately. Totals have no generations, because a negative
correction must not outlive the value that it corrects.

## Range tombstones did not release the disk

The first version called `DeleteRange` in the checkpoint batch, and its tests passed: expired readings were gone from queries.
`BenchmarkRetention` (1,000 sites, 6 h retention, 48 h of virtual time in about 200 s, one run each) showed that the files stayed.

| Disk, MB, after | 6 h | 12 h | 18 h | 24 h | 30 h | 36 h | 42 h | 48 h |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `DeleteRange` (commit 37e80b8) | 86 | 145 | 194 | 279 | 352 | 424 | 517 | 578 |
| `Excise` | 85 | 96 | 100 | 107 | 99 | 105 | 96 | 98 |

A tombstone releases space only when a compaction brings it to the data. A store of 400 sites with 2 h retention, which had only
two levels, stayed under 26 MB. The probable cause is therefore that level 0 compactions, at about 900 times real speed, left no time for
the lower levels; this was not confirmed, and real-time load might not show it. `Excise` edits the table list directly and
does not depend on compaction, so it was chosen.
