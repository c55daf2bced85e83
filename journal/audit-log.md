# Where the audit log lives

The log must hold 20 changes a second for years, survive what saved changes survive, and cost the order path nothing.

| Option | Finding |
| --- | --- |
| The idempotency results in the control state (reasoned) | 100,000 results last 83 minutes at that rate. More of them enlarge every snapshot, which is encoded between two entries |
| A file on each voter, written while applying (reasoned) | A voter that catches up from a snapshot has a gap, and backups lack it |
| The API handler writes to the telemetry log after the change (reasoned) | A crash between the two writes loses the record of a saved change. Waiting for the second adds up to a 100 ms batch to each order |
| An outbox in the control state, copied to the telemetry store (built) | Chosen |

Applying a change appends it to the outbox. The leader copies the outbox twice a second, and its next control entry carries the copied
sequence number, so trimming needs no entry of its own. Keys derive from the entry, so a new leader's second copy overwrites the first.
`TestAuditLogAndStandbyReportSurviveCrashes` kills the leader, then every node, directly after a change, and finds all 40 changes once.

- The outbox holds JSON, because gob decodes a pointer to zero as nil: "set the commitment to 0" would lose its value in a snapshot.
- A bulk change becomes one record for each site, outside the state machine. A truncated summary could not say who changed one site's reserve.
- There is no index. A filtered scan of 250,000 records took 177 ms on an in-memory file system, which set the page limit.
  At 20 changes a second that is 3.5 hours a page; a search of a year for one site would need an index by site.
- Refusals that precede the control log bypass it, or a caller without a token could write to the log that carries orders. They are rate-limited for each actor instead.

## What is recorded

A record has the time, the token's name, the operation, the requested values and the outcome with its reason. If the control log
decided the change, it also has the previous values. A change that names sites has a record for each, or for 20 of them if it never
reached the log. The values of an invalid or unauthenticated request are left out, because they may hold a secret.
Tariffs and prices are recorded by name and period, without their content. Of reads, only backups are recorded.
A record appears after about a second; one page examines at most 250,000 records, so follow the page token of a filtered search.

| Request | Guarantee |
| --- | --- |
| A change that the control log saved or refused | Recorded once, through any crash. If the telemetry log is down, 32 MiB of changes wait for it; older ones are dropped and counted |
| A change that is invalid, unauthorized or without a quorum; a replica change; a backup | Held in the node's memory until a majority has it, so a crash can lose it. A node records 200 refusals for each token and then one a second, and counts the rest |

Audit records, standby records and ended alarms are in the telemetry store and its backups. They are kept for `retention.totals` in `node.yaml`, five years by default.
A record takes about 45 bytes on each replica (288,000 synthetic reserve changes), so 20 changes a second take 28 GB a year.
