# A gateway that cannot keep up

## Problem

At 250,000 sites, a gateway whose host withheld half of its CPU time kept its sites for minutes, and 95,137 renewals were late.
`benchmarks/run-starved-gateway` shows it with 12,000 real sites on three gateways, of which one gets 40% of the CPU time that it needs. Its loop then took 8 to 13 s for a pass.

- Its heartbeats stayed prompt, because they need little CPU time. So it was neither lost nor [slow](slow-nodes-and-zones.md).
- Whenever it had lost sites, the other nodes sent it more. A starved process never uses 85% of its processors, so it was busy only while handshakes queued.
- Since f4d733b4, each late Receipt resumed a suspended session and ended its search.

## Design

A node reports the duration of its loop's passes. If that exceeds 300 ms for a second while most of its peers are prompt, it reports a capacity of 0, and
then for 30 s or more the number of sites with which it was prompt again. The existing placement follows that capacity, also on nodes of aedc7887.

That alone did little, because the late node's `Move` messages wait in its own queue. So the prompt nodes call its sites themselves, by returning their tickets
or through their spare connections. Each calls 60 in a tick, and none while it is behind itself. Controllers of aedc7887 obey those notices.

No site moves while half of the peers are behind too, because handshakes would then only add load. No gateway's site goes to a voter.

## Steps

One run each, on four cores of a busy machine, without link delay. The starved gateway had 4,000 sites, and only two others could take them.

| Build | Late renewals | Longest gap, s |
| --- | ---: | ---: |
| aedc7887 | 786 | 16.9 |
| d5ba740b, which has f4d733b4 | 2,502 | 22.3 |
| [Renewals every 4 s](renewal-slack.md), and a capacity of 0 | 1,845 | 21.7 |
| Also notices from the prompt nodes | 89 | 12.4 |
| Also a suspended site obeys a notice, with [the fixes for a collapse](gateway-collapse.md) | 0 | 8.9 |

A build between the last two had 267, beside other tests on its cores.

**So f4d733b4 was worse than the release for one starved gateway.** It stays, because its suspensions keep a fleet from dialing when all gateways are late, which a site cannot tell from
the first case. The center can, and now tells the sites to move.

## Left

- The late gateway lost all of its sites in those runs. Its pass ended only after they had left, so it never saw how many it could keep.
- Two nodes took 800 sites a second, and 4,000 needed 5 s of the 5.5 s of slack. More than about 2,000 sites for each prompt gateway will make renewals late.
- With all three gateways at 60% of their need, 4,080 renewals were late. Each site was served once in 4 to 6 s, so its echo was too old for L6. That was before the leader renewed in a congestion.
