# Seeds with standby calls, raises and maintenance

After the simulation gained calls, schedules, temporary raises, maintenance and blackouts, about 1 seed in 1,000 failed,
and its tests had become slow.

## Finding the failures

After one fix to the release of calls, plain seeds failed only once in about 8,000. Two scratch builds therefore changed
the weights in `dst/actions.go`. The **boosted** build added 10 for raises and maintenance, 8 for calls and wall clock
steps, 6 for blackouts and 3 for retirements; it failed 4 of its first 1,200 seeds. The **dense** build also had 60
bursts instead of 14, more slow voters and more changes of settings.

| Seeds | Cause | Fix |
| --- | --- | --- |
| boosted 420, plain 1004476 | A lowering that was planned before a call was committed during it. | The state machine skips it. |
| boosted 861 | A raise that was hours ahead counted as a pending floor. Its sites replaced no lost reserve, and in a unit test a call missed 23% of its energy. | The saved floor decides. A raise that is not urgent waits for a call. |
| boosted 760 | After the calendar time stepped back 14 hours, an unrefreshed signal stayed in force. | Its timeout restarts at the step. |
| boosted 3102 | P2: a restarted site understated its share, and its retirement then skipped the check of the commitment. | A site with an unconfirmed share stays during a deficit. |
| boosted 1013762 | Shares left room for a raise although the commitment no longer fitted beside it. | Such a commitment is refused. If capacity shrinks later, the commitment comes first. |
| plain 1052992 | P4: `standby_call_in_split` was turned off while a release was in flight. | The release states that it needs the setting. |
| boosted 50333, 55130 | A raise step reached a site that was retired meanwhile and changed the share capacity. A node then refused its snapshot. | The ledger refuses the step. |
| boosted 12213 | The check was wrong. It expected shares in the capacity that an accepted raise needs. | It subtracts the raise's target. |

Four of these are a command that is planned from one state and applied to a later one. Each such rule belongs in the
state machine.

## Runs

| Build | Commit | Seeds | Failures |
| --- | --- | --- | --- |
| plain | `871b284` | 60,000 from 1,020,000 | 1052992, fixed since |
| boosted | `514b344` | 14,000 | 1013762, fixed since |
| plain | `8831359`, with every fix above | 22,000 from 0 | none |
| plain | `8831359` | 100,000 from 2,000,000, in 200 batches on 50 machines | none |

## Still open

The dense build ran roughly 8,000 seeds at `b277b07`, and five failed. None was fixed.

- 6649: after the calendar time stepped back 36 hours, the center still counted 8.3 MW for a region of retired sites,
  and missed an order. Saved statements are in calendar time, which is the likely cause.
- 199: the center counts the recharge of a retired site toward an order, and the check does not.
- 5571 reports P4, but `standby_call_in_split` was on. The released share had become unconfirmed while in flight, so the
  check did not recognize the call's release.
- 3651 keeps a surplus, and in 4083 two shares stay above their limits. Both follow a step back of many hours, and neither
  was traced.

`TestSingleFaultTracking` failed 11 of 20,040 seeds at `871b284`. In 6144, 6622 and 12381, two orders start within one
100 ms sample, and the observer appears to order them wrongly. The other eight last at most 4.3 s and were not traced:
12842, 15750, 18218, 18934, 21335, 21380, 21649 and 33360.

## Processor time

State hashes took 20 to 29% of the time, and target projections 7%. A `Hasher` now keeps its field descriptions, power
samples are not hashed, and a scan copies no state unless a target changes soon. The first change alone took hashing
from 29 to 21% of the hour profile. The other two were not measured separately. These are processor seconds of three
alternating runs on a busy machine; the fixes above also change what a seed does.

| Workload | Before | After |
| --- | --- | --- |
| 60 `minute` seeds | 17.6, 17.0, 16.4 | 13.6, 12.4, 13.2 |
| 2 `hour` seeds | 15.4, 15.1, 14.2 | 11.2, 11.8, 11.6 |

The package then took about 260 s, of which `TestLongProfiles` took 170 s. Hashing is still 27% of that test.

| Also tried | Result |
| --- | --- |
| No power samples at all, which are half of the entries | 12.1 to 12.6 s against 11.0 to 11.8 s, so they stay. |
| CRC-32C for strings | 11.0 to 11.9 s. |
| A garbage collection target of 400% instead of 1,600% | 13.4 to 14.4 s. |
| No test for zero before visiting a struct | 317 against 311 µs for one sample. |
| At least 8 windows for short slices | Rejected, because it finds a divergence in a small fleet up to 8 times later. |

## A fix that masked a mutant

ab7c5a6 checks `standby_call_in_split` again when a release is applied. The mutant that ignores this setting disabled only the leader's check, so it then survived.
It now disables both, and seed 5 detects it as before.
