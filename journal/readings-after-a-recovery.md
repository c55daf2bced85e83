# Readings after a recovery

## The problem

A site deleted each reading once it was confirmed, so a restore lost all readings since the backup: 1,187 in a trial with a
backup of 60 s. Bills depend on them. The spool already had room for 7 days.

## The options

The site must keep confirmed readings, and learn which of them the recovered center lacks.

| Option | Result |
| --- | --- |
| Send everything again | Storing is idempotent, but 5 days of 4,000 sites are 864 million readings. Backlogs go oldest first, so the missing ones come last. |
| The center names the time of its data | The site needs the calendar time of each confirmation, because an old reading can be confirmed late. That is 7 bytes in each receipt, or it breaks at a clock step. |
| The site notes its envelope's version at each confirmation | It needs no clock, but a survivor's telemetry log can lag behind its control log by any amount. |
| **The store answers a repeated backlog with the end of its run** | Exact, with no clock and no new state. It costs one backlog of 256 readings for each boot or gap. |

The first three were only reasoned. The store already keeps each site's ranges of sequence numbers to recognize duplicates.

## Details that mattered

- The epoch comes with Welcome, and not with the first envelope. Settlement takes a gap for final once a later boot's first
  reading is saved, so the earlier boots must be in the backlog before that reading leaves.
- A confirmed file is renamed, so a restart does not upload it again. The name has the cluster and the epoch. A site that
  moves to another cluster sends it nothing, and a confirmation by a forgotten node of the earlier epoch does not count.
- Retained files first stayed beside the others. A script that waited for the spool to empty then hung, so they have a subdirectory.
- The site keeps 5 days and not 7. A full spool would raise `spool_nearly_full` at every site just after a recovery.
- On a full disk the retained files yield to a new reading. A controller with little space never needed more than two files before.

## The trial

Forty sites ran under orders for 21 minutes, with a backup after 11. After its restore, all 25,335 readings were stored once,
0.4 s after the sites had their leases. A resent reading that was compared had its first timestamp.

## What is left

- The deterministic simulation has no recovery, so only tests of the spool and on real processes cover this.

## Review

A second reader restored a backup that was 2.5 minutes old, after a leader's crash and a power loss, and restarted one controller during the outage. Both
upgraded sites lost none of their readings, and none was stored twice. A controller of a6bdb883 lost 80. The corrected timestamp of a reading that is sent again
differed by about 20 ms from its first one.
