# Rereading the center for wrong answers

## Problem

The fault scenarios and the simulation run for minutes, on new disks, and check what their histories record. They cannot
find a defect that needs months of history, or that is in a figure which they do not record. So the product code of
`escrow`, `fleet`, `lease`, `center`, `consensus`, `telemetry`, `spool`, `siteruntime`, `standby`, `audit`, `enrollment`, `auth`,
`dispatch`, `api` and `economics` at 34f0332 was read in full, by a model.

## Defects

Each has a regression test.

| Defect | Effect | Why the tests missed it |
| --- | --- | --- |
| An out-of-order reading subtracted and added the energy of every gap in its site's history | Days with a restart never expired. A backlog took up to 1.2 ms a reading, while no live reading was saved | Sites had few restarts, and the sums were right |
| The energy of a gap was read as one interval's power | 300 kWh became a peak of 3.6 MW: a bill of 22,238 instead of 5,076 | No earnings test had energy in a gap |
| Fleet energy showed the staleness of live statuses | 1 s for totals that were 62 s old (P5) | A CLI test expected the wrong value. It now expects the stored reading's age |
| A sealed buffer overrode the open one in a record scan | During a checkpoint, the standby report showed an older minimum | The model test wrote each checkpoint at once |
| Standby spans of a repeated minute had one key | After calendar time stepped back, the first minimum was lost | The key was built in `center`, which had no tests |
| A delayed order was compared with a newer one by calendar time | After a step back of 1 ms, it replaced its sender's newer order | No test had both faults |
| Invalid UTF-8 changed a change's digest between leader and log | The result reached no waiter. 1,000 leaked waiters would block all changes but orders | The API tests have no log encoding |

## Cost of a backlog

`BenchmarkBacklogAfterRestarts`, µs a reading, three alternating runs on two shared cores (the third under heavy load):

| Earlier restarts of the site | Before | After |
| --- | --- | --- |
| 1 | 1.6, 2.2, 1.4 | 2.7, 1.4, 5.6 |
| 100 | 54, 78, 149 | 4.5, 4.5, 38 |
| 1,000 | 1,175, 953, 1,000 | 34, 38, 78 |

Two changes were measured together: only net changes are recorded, and runs below the extended one are not sorted. What remains is
a linear scan. Merging old runs would remove it, but they are the record of duplicates (reasoned only). Old and new code gave
identical totals and encoded states for 100,000 random histories with dips, resets and invalid meters.

## The energy of a gap

All options but the last were only reasoned about. Spreading the energy over the gap bills it against a load of zero and
at guessed prices. Limiting it to rated power still invents a peak. An interval above 120% of rated power now counts as idle.
A smaller amount cannot be told from real power without storing a mark for each gap.

## Staleness of the fleet summary

The reply gives a site count and one staleness, but not the sites. The checker bounds each site's newest visible sample from its
faults, and requires that at least that many sites are within the staleness. Bounding healthy sites by their recorded readings
would be unsound: a probe also takes a sample, and writes no record. With the staleness halved, `small/regional-cut.yaml`
had 35 violations; unchanged, it had none.

## Readings spooled across a host restart

Only the site's wall clock dates them. A controller without a battery-backed clock loses the whole power cut, so the staleness
was understated by that time (P5). This was found by reading. All options but the last were only reasoned about.

| Option | Result |
| --- | --- |
| State it as an assumption | Done first. But such controllers are common, and the answer stays wrong. |
| Date them from a stored reading of the same boot | Exact, but it needs a new checkpoint format, and a boot without any contact has no such reading. |
| Start the controller only after time synchronization | An offline site would have no controller. |
| Flag them, and show the staleness as unknown | Chosen. The gateway sees that the site's two clocks disagree about the age, so no format changes. |

The timestamp is still the best estimate, so the energy of those readings can fall into the wrong interval. Its total is right.

## Data of a release

A log holds its members' addresses, so an archived cluster would dial fixed ports. The archive therefore has one voter.
It has no keys, because certificates expire; the test issues new ones and enrolls the site again.

## Found by reading, not reproduced, and left

- A backup copies telemetry before the control state. A change between the two has no audit record after a restore.
- A token change includes the leader's configured tokens in its digest. If nodes differ in them, a retry after a failover
  is refused as a conflict although the change was saved.
- A tariff that a retired site has cannot be deleted. The site's past earnings need it.

## Not merged

Telemetry's varint lists share only `binary.AppendVarint` with `codec`. They have no length prefixes and store unsigned
values as signed, so `codec` would need a second dialect to produce the same bytes.
