# A second feed for each gateway

## Problem

A gateway took its envelopes from one follower. A stall of that voter's host delayed half of the gateways, and an order waits for the slowest. In one run of
250,000 real sites, the feed caused 17 of the 64 orders above 500 ms. A gateway that changed its voter also had no envelopes until the new one had sent all of its sites.

## Options

| Option | Outcome |
| --- | --- |
| All gateways follow the leader | Reasoned only. No further host can stall, but every failover then starts with 250,000 lookups. |
| Move to another voter as soon as it is ahead | Reasoned only. A move takes longer than most stalls, which last 0.2 to 1 s. |
| A follower applies an entry once it and the leader have saved it | Not built. It changes when an entry counts as committed, and helps in no stall. |
| A second subscription at the other follower (`ccb42a89`) | No stall of one follower delays an order. |
| A second subscription at the leader | Chosen. It does the same, and the leader has each entry half a round trip earlier. The first subscription stays at a follower, so it outlasts a failover. |

The messages are unchanged, so voters of aedc7887 serve both. A change refers to the previous envelope of its own stream, so a site has one envelope for each subscription.
It takes its state from the update with the highest version. An answer that precedes a version which the gateway had seen admits no site, and is requested again.
The status and the tokens come only from the first voter, because two voters' would alternate. The second gets 1,024 lookups in each 100 ms.

## Results

`benchmarks/stalling-follower.yaml` has 400 real sites on four gateways. The builds ran side by side three times, with the second subscription at the other follower.

| Settling of 8 orders, ms | p50 | Worst |
| --- | --- | --- |
| One subscription | 777, 672, 671 | 873, 834, 839 |
| Two | 128, 128, 129 | 141, 131, 136 |

These runs have 250,000 **synthetic** sites, two cores for each voter and 121 orders. They are the valid ones of [these](where-the-time-goes.md).
The last two ran at the same time. In them the same order reached the last gateway a median of 9 ms earlier through the leader.

| Gateways follow | Last gateway fed, p50; p90, ms | Settling p50 | Voters' cores | Voters' peak, GB |
| --- | --- | --- | --- | --- |
| One of all voters, as in aedc7887 | 114; 244 | 239 | 2.98 | 5.4 |
| One follower | 102; 172 | 220 | 2.81 | 5.2 |
| A follower and the leader | 98; 224 | 220 | 2.86 | 5.6 |
| Both followers | 91; 177 | 193 | 2.70 | 5.3 |
| A follower and the leader | 83; 146 | 187 | 2.73 | 5.4 |

The runs differ by more than the variants do, so only the pair is a comparison. The cost in CPU time is below that noise.
