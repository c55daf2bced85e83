# Wake-ups of a small center

## Problem

At 4,000 sites and two orders a second, the center took 0.79 cores on an idle machine, and 0.52 on a saturated one. The difference
is the cost of waking threads. An execution trace of 10 s showed 1,780 to 1,940 starts of a processor a second in each node.

| Goroutine on a follower | Wake-ups a second | Cause |
| --- | --- | --- |
| Peer writers; readers; `receiveBatches` | 364; 351; 196 | Each poll that found an acknowledgement sent a batch to every voter, although only the leader gets statuses |
| `proposer` | 308 | Each of those batches requested a plan, which a follower does not make |
| Periodic jobs | 281 | Polls for the leader's reserve and sales tasks |
| `publishRecords`; the site loop | 163; 104 | |

## Changes

- Between two heartbeats, a batch goes only to a node for which it has news. The protocol tolerates lost batches, so the filter is outside it.
- On a follower, the planner and those polls pause for 100 ms, or until the status changes.
