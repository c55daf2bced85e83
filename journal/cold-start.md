# A cold start under overload

## Problem

With 250,000 sites on 15 gateways of one core, only 8,954 sites had a lease two minutes after a cold start. The first guess
was a storm of handshakes. The logs of that run contradict it: the queues for handshakes were gone after 40 s, and each
gateway then held over 13,000 connections. So most sites were connected and still had no lease.

The run could not be repeated on one machine. Instead a script held each gateway to a part of a core, by stopping and
continuing it, and counted the sites that had applied an envelope in the last 10 s. The machine's load average was 40 to 270
on 32 cores, so only runs that were side by side can be compared closely.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| The leader renewed no site of a node that was 600 ms late | Found in the code. In the simulation, sites behind a gateway with a round trip of 0.9 s or more lost their leases. It fits the logs, but is not proven for that run | Lateness excludes a node from orders only |
| Orders kept a gateway from its reads | One pass took 7 s, and 550 of 660 sites left for lack of a Receipt | Retries share one answer, and a late node writes one batch at a time. No handshake starts after a pass of a second |
| Handshakes started in order of arrival, after up to 8 s | 844 of 8,000 sites logged a timeout | The newest goes first |
| Voters admitted 18,000 sites each, only to hand them on | One lost its leader 2 s after it began to serve, and telemetry did not commit for 30 s | A node with a surplus of 2,000 sites admits at a tenth of the rate, and so does a voter while all gateways are busy. Not zero, because a site may list only the voters. Not measured |
| A running gateway was declared lost as 30,000 sites returned | A later run of 100,000 sites. Its logs do not show whether its CPU or its network delayed the heartbeat | A node that last reported itself busy is lost after 3 s and not 0.7 s. Not measured |
| A repeated Receipt made a site send its next backlog early, and the node ended the session | 48 of 16,000 sites | The backlog is answered as dropped |

## Results

One gateway with 4.5% of a core, 1,000 sites and one order a second, side by side. The fleet exceeds its capacity.

| Build | Leased after 25, 50, 75 and 100 s | Sites that logged a missing Receipt |
| --- | --- | --- |
| Before | 396, 279, 404, 298 | 250 |
| Newest first, and one answer for retries | 457, 605, 599, 324 | 510 |
| Also at most 500 ms of writes between two reads | 421, 576, 668, 745 | 0 |

The last rule was not kept, because the rule of one batch had been added meanwhile. In one later pair that rule still lost
most sessions at 890 sites, where a batch of 384 takes over half a second in this model. The bound on time did not.

One gateway with 0.4 cores and 12,000 sites, which is about twice its capacity, one run each:

| Build | Leased after 15, 30, 45 and 60 s |
| --- | --- |
| 323a9ba, at a load average of up to 270 | 1,055, 1,572, 1,094, 19 |
| Newest first, and a full queue evicts the oldest | 1,000, 1,903, 2,543, 3,031 |
| A full queue refuses the newest, and sites back off by up to 8 s | 1,909, 3,755, 5,176, 5,972 |

Eviction was a mistake: each evicted site dialled again at once and evicted the next. Accepting and closing took 37% of the
gateway's time, and now takes 17%.

At the ratio of the large run, with 12,000 sites, two gateways of 0.36 cores and voters of half a core, all sites had a lease
17 s after the restart at b208796, and none lost it. An earlier build took 31 s, and refused 360 sites for a stale receive time.

## The return of a region

2,500 sites returned to a gateway of one processor that held 6,000 others, under 0.5 orders a second. The last had its lease
after 8.0, 10.1 and 10.4 s, at load averages of 55 to 117. The last run also missed an order for 12 s, which I did not trace.
The gateway got about 0.6 of a core, and spent 0.67 ms on each handshake and 29% of its time on all of them. Their profile is
flat. More tokens after a long pass gave 6.9 s in one run at a load of 44, but a later trace showed unused tokens, so that was
not kept. The target of 5 s is still missed.

## Redials

An unregistered site made up to three handshakes a second unless it knew six nodes, and a site whose nodes were down dialled
each of them up to twice in 700 ms. The first now backs off to one in 4 to 8 s, and the second makes two attempts in 700 ms,
in a cluster of any size. A Hello that waited for a quorum is repeated at once, and so is a handshake that timed out. With a
backoff after those, six runs of `long-outage` on two cores needed up to 3.3 s after the paused center resumed. Without it they
needed up to 2.4 s, nearly all of it for the election.
