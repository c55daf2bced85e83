# Rounds with hundreds of intervals

990 orders of 500 groups that start 50 ms apart give each dispatch round 512 intervals of 500 zones. Every round
projected, divided and corrected all of them under the leader's lock, and several steps were quadratic in the zones.
On three shared cores, stops took 0.9 to 2.3 s and a fleet order timed out. A profile gave 62% of a round to the
projection, most of that to copies of orders, and 22% to corrections.

| Option | Result |
| --- | --- |
| Refuse such orders | Lowers a documented limit. Not built. |
| Shorten the horizon to a fixed budget | Sites would miss known ends in an outage. Not built. |
| Round distant changes to a grid | Every change would be sent twice, and be late in an outage. Not built. |
| Keep the horizon, and spread the work over rounds | Chosen. The longest round of a virtual run of 40 s took 0.32 s. |
| Also binary search in timetables, sums that skip a common start, and a pause for each interval | Chosen. 0.21 s. |

A round without a request projects its first 16 intervals, and reuses the rest for up to a second if the 16th is as
before. It corrects those 16, and 16 later ones in turn. A round that has divided 16 new targets with 20,000 visits
leaves those beyond the 32nd interval to the next rounds. Nothing changes with 32 intervals or fewer.

The cost: after a change that affects hundreds of intervals, the timetables need about 2 s to reach the horizon again.
A later change that no request caused, such as a new withholding, enters them up to a second late.

The fleet order's timeout had another cause. Its estimate solved the energy plan several times, in time quadratic in
the targets of a slot. That part is linear now, and a saved change no longer waits for a slow estimate.
With all of this, on the same three cores of a busy machine, half of 43 stops in three runs took 0.31 s or less, and the
slowest 1.3 s. That still misses the aim of 0.5 s: a stop waits for the round in progress.

## Stops, fleet orders and small schedules beside full tables

Profiles of the two cases on three shared cores of a busy machine showed where the remaining time went.

| Change | Effect |
| --- | --- |
| `ComputeTargets` sorts small records in place of claims, and finds parents without a map. | It took 10.9 s of the leader's CPU in the staggered case, and its part under the lock fell from 3.5 to 1.9 s. |
| A round keeps the targets of its two newest lists of claims. It had computed them five times for each award. | With 50 awards, planning under the lock fell from 14.5 to 3.9 s in a run of 27 s. Beside 500 orders, comparing the lists took as long. |
| That cache is gone. An award's targets come from the claims of its own scope. | `BenchmarkStaggeredOrdersBesideAwards`, the worst combination, takes 0.4 s for a full projection. |
| A plan finds its reserve bindings only when it is traced, and a change's warnings take one solution in place of two. | With the row above, a schedule of 1 kW is answered with its warnings after 1.1 to 1.8 s. It took 2.1 to 4.7 s without them. |
| A saved change does not start an estimate that would exceed its timeout: over 100,000 pairs of a time and a scope of the open orders. | The fleet order is answered after 0.23 s, and not 1.9 s. |
| A round with later intervals waits 150 ms once for a queued stop. | The stop waits for at most one round. |
