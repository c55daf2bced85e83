# Wake-ups of a small center

## Problem

At 4,000 sites and two orders a second, the center took 0.79 cores on an idle machine, and 0.52 on a saturated one. I took the difference
for the cost of waking threads. An execution trace of 10 s showed 1,780 to 1,940 starts of a processor a second in each node.

| Goroutine on a follower | Wake-ups a second | Cause |
| --- | --- | --- |
| Peer writers; readers; `receiveBatches` | 364; 351; 196 | Each poll that found an acknowledgement sent a batch to every voter, although only the leader gets statuses |
| `proposer` | 308 | Each of those batches requested a plan, which a follower does not make |
| Periodic jobs | 281 | Polls for the leader's reserve and sales tasks |
| `publishRecords`; the site loop | 163; 104 | |

## Changes

- Between two heartbeats, a batch goes only to a node for which it has news. The protocol tolerates lost batches, so the filter is outside it.
- On a follower, the planner and those polls pause for 100 ms, or until the status changes.

## Result

A follower starts a processor 1,410 times a second, and the leader as often as before. `benchmarks/run-variant OUT duration=40s periodic` ran
in pairs on 8 cores each, beside other work, at `8540a44f`:

| Build | Center cores | Settling p99, ms |
| --- | --- | --- |
| With both changes | 0.57, 0.59, 0.54 | 165, 147, 212 |
| Without them | 0.59, 0.58, 0.59 | 172, 248, 164 |
| a6bdb883 | 0.62, 0.59, 0.63 | 195, 248, 177 |
| NATS | 1.58, 1.56, 1.52 | |

The gain of 3% is within the noise, so the guess is not confirmed. No core was idle in these runs, and the comparison on an idle machine was not made.
The target of a quarter of NATS is missed, at 0.36. The sites' packets take 40% of the profile and the scheduler 12%, so it needs fewer packets for each step.

## What stands in the way

At 37967dda the center takes [0.32 to 0.35 of NATS's CPU time](earlier-figures.md#cpu-and-memory), so a quarter needs 26% less. A profile of the three nodes on 8 cores is flat:

| Part | Share |
| --- | --- |
| The scheduler and its monitor thread, for about 4,000 context switches a second in each node | 26% |
| The sites' packets, of which sending in the kernel is half | About 30% |
| Reading and writing the nodes' messages | About 16% |
| Planning; applying; garbage collection | 5%; 4%; 2% |

Two processors for each node, and not eight, gave 0.56 cores against 0.65, side by side once. That bounds what less spinning can gain, and would slow every large
query, so it was not kept. The rest needs fewer packets for a step, or longer pauses between the nodes' batches, which would delay orders.

## The busiest site

`benchmarks/site-traffic` with `benchmarks/regulation.yaml` and PJM's RegD, in MB for 30 days. Each run had 4 cores of a loaded machine, which may have
caused the retries behind a6bdb883's second figure. No change was made for this.

| Build | Mean site | Busiest site |
| --- | --- | --- |
| With pooled dispatch | 323, 324, 322 | 871, 954, 959 |
| a6bdb883 | 629, 742, 652 | 959, 1,308, 1,035 |
