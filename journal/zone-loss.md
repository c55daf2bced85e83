# The loss of a zone

## Problem

With the leader and 6 of 20 gateways lost at aedc7887, 67,000 of 250,000 sites fell back. The other gateways had room for 252,000 connections, and refused
about six for each site that moved. It was seen once.

A lost node's sites dial their watchers, which divides them evenly. A gateway then needs about 10 s for its 5,400 handshakes. But each site gave its watcher only until its own
session ended, 1 to 2 s, and then dialled other nodes as well. Each such attempt took a descriptor from a site that had no other, and each refusal made that one back off.
Those runs also had the simulator's [expiring dials](returning-sites.md#the-simulators-own-queue).

## Changes

- A site whose assigned node has accepted its TCP connection dials no other for up to 7 s.
- It keeps its watch during a suspension. The earliest sites used to close it just before the notice came.
- A gateway keeps no files, so it accepts connections up to 95% of its open-file limit. Placement still counts on 90%, and moves the rest to the followers.
  The balancer tolerates 3% between gateways, which is more than the margin of that run.

Waiting connections still count against the limit, because they are descriptors.

## A run at 250,000 sites

With those changes, at 6a3138b5, at least 38,000 sites still fell back when the leader and 7 of 21 gateways fell silent. No descriptor was lacking at the gateway whose log was kept.

| Cause | Evidence | Change |
| --- | --- | --- |
| The wait at the watcher counted as an outage of the site's link, so the site then returned to its lost node. That was my mistake. | In `zone-loss-15000.yaml`, 122 sites fell back without one failed attempt. After the change, none did. | An assigned attempt that has connected shows that the link works. |
| The gateway made about 250 handshakes a second, on a quarter of its cores. Inferred: its passes were long, and it admits 20 sites in each. | Its profile. The rest of its 5,950 sites expired after 8 s. | A long pass makes up for up to five polls. An overloaded node keeps the rate for each pass, and no longer stops admitting. |
| An expired site searched at random, and each dial at the lost zone cost it a backoff of 4 s or more. | From the code | While its lease lasts, it queues at the watcher again, and three dials without a connection cause no backoff. |

## Results

`benchmarks/zone-loss-36000.yaml` under `run-pinned`, with an open-file limit of 20,000 and the gateways on two cores beside a busy loop. Three builds ran side by side, three times.

| Build | Sites that fell back, of 12,000 that moved | Worst order, s |
| --- | --- | --- |
| aedc7887 | 0, 0, 0 | 4.1, 0.6, 0.5 |
| With the first of those three changes | 4, 44, 130 | 1.6, 1.1, 1.6 |
| With all three | 0, 0, 4 | 2.9, 2.1, 1.4 |

**This fleet does not reproduce the failure of aedc7887, which does better here.** Its sites probably spread over the two voters, which are half of the remaining nodes, and would be an eighth at 250,000.

All three changes ran at that size with 68ca770d, and [at least 12,000 sites fell back](slow-hosts-runs.md#operations-6a3138b5). The fleet's status shows about 4,000 returns a second, or 300 at each remaining gateway, and the leases needed about 350.
The gateway whose log was kept reached its 18,976 connections 8 s after the takeover, and later let waiting ones expire. It has no profile, so whether its CPU time or its pacing set that rate is unknown, and no test bounds it.
