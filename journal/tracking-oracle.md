# A target that follows from the requests alone

## The problem

The tracking check agreed with the product too easily. In six runs with overlapping faults the true power was off target
for 227 s. The report counted 144 s, and excused 78 s of those. The causes:

- Where the sender could not know the target (an unknown outcome, a call that may have suspended trades), the check took
  the candidate nearest to the actual power. A call that dropped every schedule was therefore on target.
- Any request within 3 s of a stall excused everything in it, even steps that were known 30 s ahead.
- A lease that lapsed because the center was down made the target infeasible.
- The step in doubt before a cut was the difference of the last two readings, which can span 2 s.
- The check of replaced shares copied the allocator's hold-backs of 3%, 10% and 25%.
- The simulation read its targets from the center's saved state, and each region's target was independent of the fleet's.

## Options

| Option | Outcome |
| --- | --- |
| Keep the candidates, and pick the newest instead of the nearest | Rejected without a trial. Targets now add up across scopes, so the candidates multiply, and a call needed a second resolver. |
| One resolver over sets of powers | Chosen. `resolveTarget` applies D4 once. With one state for each source it gives the target, which every figure uses. With all possible states it gives the alternatives, which can only excuse. |
| A region's target as one power | Wrong. If every region has a target, the fleet's schedule or call must still come from somewhere. A region's target is a range: its own power, plus any part of what the fleet adds. |

A stall now asks what the sites knew: the same resolver runs with the requests that were answered before the silence.

D1 lets a trade yield to a higher claim, so the check needs an energy model. It sorts the power that sales and calls still
need by level, and compares the energy of the highest *d* seconds with the sum over sites of min(power × *d*, energy).
That is exact for batteries without recharge. It excuses a curtailed trade from 90% of that bound, which leaves the center
a margin without copying it.

## What it finds

Before the matching changes of the product, with 24 or 25 sites:

| Scenario | Now reported |
| --- | --- |
| A call beside two regional schedules | 1.0 of 1.6 MW for 35 s |
| A call beside a fleet schedule | 3 of 5 MW for 30 s |
| A schedule with 2 s intervals in a 17 s stall | Off for 6 s |
| Five signals that time out in a cut | Two regions run on for 18 and 19 s |
| Orders through a 45 s outage of the center | 84 settling samples, and no infeasible time |

## Wrong guesses

- The step in doubt first included power just after the cut. That excused sites that dropped their power with the fault.
  Only a change of setpoint counts there.
- The excuse for a higher claim first reused the limits of silent sites, and so excused any power in a stall.
- A small raise through an uplink cut was expected to be wrong only for its 5 s recharge. It is wrong for 21 s: the site
  then rests at a floor that the center does not know it has. The two delivery rows that allowed 40 s of 40 s now allow
  one lease (measured: 16.8 s) and the recharge of 35 s (measured: 33.3 s).
- A demand limit counted as a meter limit. An order outranks it (D1), so it now binds only a silent site.
- Each region could carry all of what the fleet adds. Together they may carry it once, so a fleet order looked feasible
  when every region had a target.
- Truncating each 100 ms of energy to whole watt-hours made settlement look 4% short on small sales.

## Still open

The check was not yet the default of `go test`, because the product did not pass it: 13 of the first 700 `minute` seeds
failed, and 5 of 500 `market` seeds. Some traces show a trade that yields more than a higher claim needs, a call that
makes up energy that it did not lose, or a site that lapses on a slow link. Others are not explained. Two `market` seeds
show a sale at the edge that is short by 1.6% and 4.7%.

- [Tracking under overlapping faults](tracking-seeds.md) continues with the `minute`, `hour` and `day` seeds.
- On real processes the check of sales does not read the alarms or the settlement. Only the simulation does, and it
  reads the alarms' condition, not the alarms.

With 4,000 sites in 20 processes, `scenarios/mixed-trading.yaml` had no violation in one run. Its three sales of 39, 15 and
256 MWh, two of them scaled to what fitted, lacked 0, 82 and 0 Wh.
