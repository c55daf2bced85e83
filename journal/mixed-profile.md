# Seeds with every kind of claim

Testers found about 60 cases at `aedc7887` in which a claim lacked what its rank promises, or a report credited energy that
never flowed. None needed a fault, and no seed showed any of them. The profiles `mixed` and `mixed-large` of the simulation are
meant to. A model that wrote none of the fixes wrote them. [The manual](../docs/simulation.md#every-claim-without-a-fault) defines their checks.

## Why the seeds saw nothing

- No profile had awards beside limits, offline trades or plans, or checked a sale beside a limit.
- The check of tracking took each site's allowance as its range, so a wrong division of a limit made the target infeasible.
- An infeasible target was not judged at all, unless the scope imported. An order for twice the fleet's power could get any discharge.
- The bound of a sale's settlement has no sign, and grows with the scope's error. A stopped region's sale could be paid in full.
- No check compared a call with the callable reserve. That needs a call for the whole call duration, which is 4 hours by default.
- In `market`, `group-market` and `awards`, the commitment is sent together with the sites, and is refused if it overtakes them. Those seeds then
  have no commitment. That is unchanged, so that they keep their draws. `mixed` sets its commitment later.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Where | `claimcheck` has real tariffs and hours, but ideal sites, steps of 2 s, and no groups, limits or awards. `dst` has all of those, with the real controller, and its checks know their rules. | `dst`. Random plans with demand limits stand in for tariffs, so an award's base has no plans in it. |
| Ranks | A second dispatch would repeat the product's model and its mistakes. Running each seed again without its lower claims doubles the time, and changes the stored energy. | An exchange argument: find one division of the limits that gives the scope more, and takes only from idle power and lower claims. It is greedy, so it can miss an inversion, but what it finds is possible. The excuses are those of tracking. |
| Time | The limit of 3 s restarts after 100 ms on target. | The time with obtainable power adds to a count, and other time subtracts from it. |
| Moves | Tracking needs fixed scopes. | A battery is one site for each path that it has had, without a lease at the other times. |

The first version of `credit` judged each period of settlement by itself, and failed on 100 ms of a step of 27 MW. It now takes the largest
opposite claims within 200 ms, and sums the excess over the run. Tracking did not know that sites hold their demand limits under an award
without a value, as `docs/awards.md` says, and wrongly failed 7 of the first 240 seeds. That excuse is bounded by those limits, and has a test.
