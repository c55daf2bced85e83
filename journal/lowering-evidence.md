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
  the client of such an entry sees `unknown`, and [its sites keep their floors](lowering-in-flight.md).

## The probe interval in large fleets

At 30 µs for each site, probes were 1.2 s apart at 40,000 sites, so consecutive lowerings missed the limit of 1 s for a command.
The cost cannot be avoided: a wait of at most L needs every site probed once in each L.

| Option | Result |
| --- | --- |
| A token bucket with the old sustained rate (reasoned only) | Quick for a few commands, and as slow as before for a script. |
| A continuous sweep instead of bursts (reasoned only) | At equal load every request waits a whole sweep, even in an idle fleet. |
| Carry the token in envelopes (reasoned only) | Free only while orders arrive several times a second, and it changes the site protocol. |
| 10 µs for each site (cd105ed) | Measured below. |

`benchmarks/steady-40000.yaml` for 60 s with one order and 20 reserve changes a second, on 32 idle cores; three alternating runs.
The host was contended during the first run at 30 µs.

| Interval for each site | Reserve change p99 (ms) | Its maximum | Delivery p99 | Apply p99 | Center cores |
| --- | --- | --- | --- | --- | --- |
| 30 µs | 1,556; 1,398; 1,372 | 1,620; 1,505; 1,563 | 372; 191; 159 | 288; 179; 169 | 5.31; 4.51; 4.09 |
| 10 µs | 655; 621; 641 | 795; 659; 789 | 285; 181; 177 | 194; 172; 160 | 6.20; 5.62; 5.64 |

I had left the interval alone because I expected probes to delay orders. These runs show no such delay. A likely reason is that an
envelope and a pending probe share one write. The price is 1.1 cores, paid only while operators lower reserves without pause.
The allocator's probes and repeated probes keep 30 µs, so background load is unchanged. Fleets of up to 5,000 sites are unaffected.

A rebalance is an operator's request too, so it takes the shorter interval, and its steps are 5 µs instead of 10 µs for each site apart.
The two changes were measured together. In three alternating runs of `make timings SITES=40000`, the medians until `enforced` fell from
1,311 to 1,384 ms to 905 to 1,003 ms, and the maximum from 1,859 to 1,042 ms. What remains includes three round trips to every site
(probe, raise and lowering); one took about 270 ms for an order in the same runs.

## Evidence from periodic reports

At 100,000 sites, with 10 lowerings a second, probes were a third of all statuses. A record's `ContactAt` is a lower bound, on the
leader's clock, of when a node sent the message that the site echoed. If it is later than the request, it is the same evidence as a
token, so no message changed. The token stays, because that bound is too low by a network delay just after the request. Each site's
evidence now has its own age, at most 4.25 s, because a healthy site's contact is up to 4 s old.

| Who waits | Probe |
| --- | --- |
| A standby call | Always |
| An operator or a rebalance | If probes can be less than 2 s apart (below 66,000 sites), or the request is isolated |
| The allocator | Only after 30 s without a check |

I first gave the allocator no probe at all. The surplus after a cut then stayed 4 s longer, and a test of that release failed, so
the first check after a quiet time is probed. The gain is in large-fleet-datagrams.md. The cost is that frequent lowerings at 100,000
sites wait for an order or for the reports, and that an operator's probes are 30 µs for each site apart, not 10 µs.

## Lowering tens of thousands of reserves

A verdict needed every lowered site either recent or failed. With 2% loss, a few percent of healthy sites are neither at any time, because one lost
report makes their contact up to 6 s old. So no lowering of 40,000 reserves was ever decided.

| Option | Result |
| --- | --- |
| Decide at a deadline from reports alone (reasoned) | It refuses those few percent, although they would answer. |
| Probe the fleet (reasoned) | One probe is lost as often, and repetitions cost 250,000 statuses each. |
| Save each site in its own entry (reasoned) | It changes what a result is. |
| Probe only the lowered sites that lack recent evidence, each 500 ms, and decide after 5 s | Built. Its cost follows the request: under three probes for each site. |

`benchmarks/synthetic-lowering-150000.yaml` (synthetic sites, 32 cores): before, both lowerings of 75,000 reserves ended as `unknown` (one run). After, all 150,000
reserves were saved in each of three runs, after at most 5.3 s. The slowest order beside them took 355, 500 and 368 ms, and 629 ms before.
