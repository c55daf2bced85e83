# Evidence for lowerings

## Problem

E5 asks for contact gathered after the request with the lowered site and with 90% of the fleet. Reports come every 2 s,
and the target for a reserve change is 250 ms at 20 changes a second, half of them lowerings.

## Options

All were reasoned about; only the last was built.

| Option | Why not, or cost |
| --- | --- |
| Use the reachability table | It is up to 6 s old. A lowering sent 1 s into a cut would be saved. |
| Wait for the periodic reports | Free, but a report proves two-way contact only for the stamp that it echoes, so it takes up to 4 s. |
| Probe a random sample | A few hundred probes cannot tell 9% from 11%, so the rule would hold only with a probability. |
| Probe every site, one probe shared by all waiting requests | Two messages per site and probe. Probes are at least 150 ms, and 30 µs per site, apart: at most 33,000 a second. |

The reachability table is still used in one direction: if it already shows a split, the refusal is immediate. Otherwise
a lowering sent in the last 2 s of a cut would be saved as the sites return.

## Deciding what is a lowering

The first plan classified a request on the leader before proposing it. That has a race: 20% to 25% is a raise, unless
an entry in flight sets 30%. The state machine has to classify anyway, so it is now the only place that does. A request
is proposed without evidence; if it turns out to lower something it changes nothing and comes back as undecided. The
cost is one more commit, which is also the proof of a quorum after the request. Refusals go through the log too, so a
hedged duplicate cannot be saved after its twin was refused.

## Tokens

A first sketch used (term, counter) as the probe token. Terms can go back after a restore from backup, and a site's old,
higher token would then pass a new check. Each leader starts from a random value and accepts only tokens that it issued.

## Additions to the rule

- Raising a split threshold is a lowering. Otherwise an operator could define a split away while it lasts.
- Sites that never connected do not count as silent. Otherwise importing 500 sites would block all lowerings.
- The 5 s age of evidence is enforced up to the proposal (4 s). Raft cannot bound the time from proposal to commit;
  the client of such an entry sees `unknown`.
