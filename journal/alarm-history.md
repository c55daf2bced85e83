# Alarm history and acknowledgement

**Problem.** Alarms were a pure function of a node's view. A controller dead for 18 minutes, a dead replica and an order
missed by 5 MW raised none, and no alarm had a start, an owner or a trace.

## Where alarms are stored

These options were reasoned about; only the last was built.

| Option | Drawback |
| --- | --- |
| The record store only | A new leader must scan years of records for the open alarms, and a deposed leader's late write can undo an acknowledgement |
| The control state only, bounded | A flapping warning evicts the critical history, and every snapshot carries it |
| Open alarms in the control state, ended ones in the record store | Two stores to merge on a read |

The leader's updates use the queue of operator changes, but take no idempotency result and no audit record, which they would
crowd out. They state a condition rather than an action, so a repeated one changes nothing. Ended alarms wait in the control
state without a limit while the telemetry log is down; a kind adds at most one a second.

The active list is still computed from the node's own view. Reading it from the saved state would hide `upgrade_incomplete`,
during which nothing can be saved. Only the rules that need a duration are read from the saved state.

The leader evaluates the rules once a second under the read lock, which took 1.7 to 3.5 ms at 40,000 sites without an order.

## What an acknowledgement covers

One alarm for each site would give 1,200 for a regional cut. One for each kind lets an acknowledged dead site hide the next.
So there is one for each kind, and it starts anew when it spreads. The first design compared with every site that the alarm
had ever covered; a site that recovered and failed again a week later would have stayed hidden. The alarm therefore keeps a
present scope, which narrows after 10 s.

## Paging

Dropping an acknowledged alarm from the alert expression would send "resolved" for a failure that continues. An inhibition
stops the pages instead. A test runs Prometheus 2.42 and Alertmanager 0.25 with the example files. A scrape in the second
before an alarm is saved sees `alarm_id` 0, which can cause one extra notification.

## When an alarm spreads

An alarm names its regions, its nodes or its first 20 sites. It ends by itself, once
its condition has been absent for 10 s. If it spreads to another site, region or node, it ends and a new, unacknowledged alarm
starts. Beyond 20 sites, only a higher count or a new region is taken as spreading.
