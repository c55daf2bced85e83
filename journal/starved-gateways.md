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
