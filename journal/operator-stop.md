# An operator's stop

## The problem

Nothing stopped the fleet. A fleet order of 0 W beside a regional order left 109 batteries running at 20 MW gross, and a trader's signal
moved them again. Taking sites out of service takes one site at a time, lowers the reserve, and is refused in a split.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where it acts | A claim of 0 W in the position would need a dispatch round, and misses peak shaving, fallback and recharges. | The entry that saves it changes every envelope of the scope, in the function that stops a site that is out of service. |
| How it travels | A gateway of a6bdb883 drops a new field. The empty power range would also end backup and the replacement of self-discharge. | The range from -1 W to 0 W. A controller of a6bdb883 then ends setpoints and peak shaving too, and recharges at 0.5%. It never reports the stop, so it is listed as `old_release`. |
| Old setpoints | The leader would replace them with zero in a second wave of envelopes. | The stop's entry clears them. |
| Trades | Removing their claims would hide the shortfall, and need a second way back. | They stay, and dispatch sees sites without power. Settlement and the alarms on sales needed no change. |
| The reserve | Lowering `confirmed` would need evidence, and show a deficit that is none. | A flag on the row, and totals of the flagged rows. The allocator treats them like expired sites. |
| Charging for a blocked commitment | Counting it as uncovered starts the ramp that charges against orders, although the energy is there. A resumption would find that ramp at full power. | Other sites take shares only from present charge, or from power that orders leave. |
| A call beside a stop | With E3 on deliverable reserve alone, a stop that blocks part of the commitment withholds every other share from a call. | The blocked reserve counts as a deficit that the call has found. |
| A pending floor | Holding the charge within a band lets the active floor follow its top, and then fall below it. | The stated self-discharge, continuously, as after a blackout. 0.5% of rated power only if the charge still falls. |
| Two operators | With one stop for each scope, one operator would end the other's. | One record for each reason. A limit would refuse a stop, so the 17th of a scope joins the 16th. |
| Traders | A stop suspends standby calls, which a trader may not end. | Only operators stop and resume. |
| Scopes | An index, as for orders, names neither a site nor a group. | `scopetree.Scope`: a path of up to four names, or a site's ID. Only `State.GetPath` and the lookups beside it assume that a path is a region. |

## Measurements

The targets were 99% of the sites in contact within 1 s at 4,000 sites, and within 2 s at 100,000. [The manual](../docs/stops.md#speed) has the
figures. The slowest site took 0.66 s at 4,000, and 1.34 s at 100,000 synthetic sites.

100,000 real sites (`benchmarks/stop-100000.yaml`) starved 16 shared cores: their processes stalled for up to 15 s, an order's p99 was 4.7 s, and
the stops' were 7 s and, in the split, 12 s. That run failed. Each real site also writes two files for a stop,
which synthetic sites do not. Two runs on 32 idle cores, with those files in memory and no link delay, passed and met the target. The slower one had stalled
site processes, and waited 40 core-seconds for its host, against 5 for the other.

## What the checks found

- One of 2,900 seeds changed to `stacked` under a stop. The recount of the shares lowered the deliverable reserve below the commitment, because
  its check still summed the blocked rows. That check and the one for a new call duration now count deliverable reserve.
- The audit log's backlog and the limit on waiting changes could refuse a stop. It is now exempt from both.
- The first latency figures had equal p99 and maximum under 2% loss. The samples were not sorted, and the figures were discarded.
- In a rolling upgrade from a6bdb883 with a gateway of that release, an old leader answered `not_found`. With all voters upgraded, every battery
  went to 0 W, and the eight old controllers were listed as `old_release`.

## What remains

A resumption is one step.
A stopped site that holds a share cannot finish draining.

## Review

A second model compared the answers with true power on 9 sites as processes. The battery side held. Four answers were wrong:

| Case | The answer | The truth | Now |
| --- | --- | --- | --- |
| Three sites are retired in a cut, with offline parts | `enforced`, and `--wait` exited with 0 | 300 kW | Listed as `retired` until their setpoints end. The history checker had exempted retired sites. |
| A blackout | "Every site has confirmed a rest" | 80 kW into the building | Listed as `blackout`. `Status.Power` omits that power. |
| A restore from before the first offline trade | Setpoints for 30 s, or none if the backup had the stop | 300 kW after that time | Listed for 4 hours from the recovery |
| A closed connection of a running controller (by reading, and in a test) | Setpoints for 30 s | The whole timetable | The release of a part saves its end |

An inverter at 0 W under local control or with another client also counted as at rest, and a status from before a recovery as an old release.
The simulation now checks each stated end against the timetable that the site truly holds.

A confirmation could wait until the rest is older than the inverter's measurement, as it does for a site that is out of service. That would delay
every SunSpec site by 6 s, beyond the alarm's delay, so only a site whose battery started or reversed in the last 6 s withholds its
confirmation. Any later measurement follows the start, and shows a rest only once the run has ended. A boot without a stop counts as a start.

Counting a stop like a drain in both checkers, and as a disruption of a sale, only states G3. The rewritten tests of the marker keep every earlier assertion.
`minute` seed 2688, which missed a target when the stop was added, passes since later changes. Its cause was not found.

## After a recovery

A restore from before a stop resumed the batteries as soon as they connected. The sites report the stop, but not its scope.

| Option | Result |
| --- | --- |
| Stop the fleet once a site reports a stop | Rejected: one stopped site would end every trade and call. |
| One stop for each site | Rejected: the state, the alarms and the operator's commands grow with the fleet. |
| One stop whose scope is the set of those sites | Chosen. The set is a `Scope`, so reports, alarms and resumption needed no case of their own. |

On real processes, the stopped region stayed at 0 W through such a restore beside orders, and ran again after the resumption.
The simulation has no recovery, so only that test and one of the leader cover this.

A retired site whose dismissal was sent counted as resting, although a cut can lose that message. A site confirms no dismissal, so
each retired site is now listed until its setpoints must have ended.
