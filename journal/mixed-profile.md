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

## Results

| Product | Seeds | Failing |
| --- | --- | ---: |
| `aedc7887` | 0 to 299 | 45 |
| `3bed0989`, which added the profile | 0 to 299 | 27 |
| `d2376008`, after fixes of nested trades and of calls' forecasts | 10,000 to 10,239 | 11 |

The checks were tightened between the first runs and the last, and the failures were not all traced, so some may be errors of the checks. A run of 2,000 seeds was not made.
Of `mixed-large`, only seed 1 and an unfinished run from seed 100 exist. Its seed 117 fails like 104 below.

For `aedc7887`, the simulation was copied onto that commit without the fields that it lacks: outer curtailments, the range of a precision and the saved reach.
These seeds fail there, and pass at `3bed0989`.

| Rule | Seed | At `aedc7887` |
| --- | --- | --- |
| An allowance follows the power that would run | 241 | A discharging site keeps half of a region's limit for charging, which the region's order lacks. |
| Every lower trade yields to an award | 43 | A fleet award misses its signal for 7 s beside a region's order. |
| A trade is credited only from its own batteries | 99 | A stopped group's sale is paid beside an opposite purchase of its region. |

These causes are open at `d2376008`.

| Seeds | What happens |
| --- | --- |
| 104 | The callable reserve takes a limit's mean over the call duration. A call of constant power for 75% of it gets 22% of its energy, because the limit is zero at first. |
| 16 | An award is accepted while an overdue raise makes its sites recharge, and misses its signal for 23 s. It is in `knownFailures`. |
| 314 | A fleet sale lacks 34% beside an award that is accepted at the same time, while another region is stopped. |
| 69 | Beside three awards, a region's order gets 5% of its power for 6 s, far less than the stated curtailment explains. |
| 88 | After a resumption, a curtailment outlasts the stop by 4 s, and the region discharges against its purchase. |
| 312 | Beside a call, and a limit of zero on another region, an order gets nothing although its sites have free energy. Not traced. |
| 1063 | An award beside a curtailed order reports the precision 0.99, and the check finds 0.64. Not traced. |
