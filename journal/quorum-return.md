# Recovery after the quorum returns

## Problem

After a power loss of the majority, power took 5.6 to 10 s from the restart. The target is 2 s from the quorum's return.
No scenario could show it, because a killed process closes its connections and keeps its witness. `cause: power_loss` now
does neither. It still resets the connections at the restart, up to a second before a site would notice a real reboot.

## Where the time went

4,000 sites in 80 processes, one order a second, on 32 cores that other work kept at load averages of 30 to 180.

| Part | Time | Change |
| --- | --- | --- |
| From the restart to open stores, with 20 to 40 s of log | 0.4 to 1.9 s | |
| The same with 5 minutes of log | 3.0 to 4.6 s. In two traced starts the telemetry log took 1.5 and 1.6 s, and then the control log 0.4 and 0.5 s | Telemetry opens beside the running node |
| R2's two rounds and the election | 0.1 to 0.7 s after the last start | None |
| Replay of 5 minutes of the control log | Ends 1.2 to 1.4 s after the start. Surviving voters serve meanwhile | None |
| Sites reconnecting | 2.4 to 4.7 s after the quorum | A Hello waits for the quorum |

The first guess was the election. It was the sites: a node without a quorum completed each handshake and then refused
the site, so all of them were still dialling, and filling the accept queues, when the quorum returned.

## Options for the sites

| Option | Result |
| --- | --- |
| Keep sessions without a quorum | Reasoned only. A node cannot tell whether the majority is down or runs without it. |
| Suspend a session and resume it on the same connection | Reasoned only. The datagram keys would repeat their counters. |
| Wait at every node without a limit | Reasoned only. The first node to serve would get all sites, and each site would hold a socket at each gateway. |
| The node holds a Hello for 2 to 3 s | Chosen. It also works with released controllers. A site that dials a node which alone is cut off loses that long. |

Seconds from the end of the fault until 99% of the sites had applied a new envelope, in `scenarios/quorum-returns.yaml`.
Three runs each, alternating, with this change alone:

| Fault | Before | After | After, from the quorum's return |
| --- | --- | --- | --- |
| Two of three voters lose power | 4.0, 3.4, 4.2 | 1.5, 1.9, 1.4 | 0.7, 1.0, 0.9 |
| All three lose power | 4.3, 4.9, 7.2 | 1.7, 3.2, 2.5 | 0.8, 1.9, 1.5 |
| Two are paused while 1,200 sites reconnect | 2.3, 6.5, 3.1 | 0.9, 1.3, over 8 | 0.9, 1.3, over 7 |

The run that missed had a load average of 181, and was not traced.

Opening telemetry later was measured alone in one run each, with three of five voters losing power after 5 minutes. The quorum
returned after 1.7 s instead of 4.4 s, and 99% of the sites had an envelope after 2.6 s instead of 5.6 s. The load differed.

## Requests that wait for the quorum

On separate machines the rebuilt center needed a median of 2.8 s, where b11ac84 needed 1.9 s. The suspect was the new leader's
wait for statuses, but without reads the rebuilt center was the faster one: 0.9 to 1.2 s against 1.4 to 2.1 s, side by side with
1,000 sites on the reference link. With 200 reads a second (`benchmarks/quorum-return.yaml`) it was slow here too. Some 1,600
reads accumulate in 8 s, and all of them now go to the leader.

| Cause | Evidence | Change |
| --- | --- | --- |
| Each forwarded request opened its own connection | Handshakes of the API took 1.9 of the new leader's first 5.7 s of CPU time | At most four are dialled at once. This was the main cause |
| Each read polled the replica's lock for the statuses, and each change queued for it | Planning and the status batches waited for 1.3 of 2 s | One read and one change wait for it at a time. With the next row: 2.4, 5.3, 3.8 s became 1.3, 5.4, 2.6 s |
| The client repeated each request at every node 40 times a second | Found in the code | Requests of one kind share 500 repetitions a second. Alone: 4.8, 4.1, 1.5 s became 4.0, 3.8, 1.8 s |

Seconds from the restart until power was on the order, side by side at load averages of 70 to 110 on 32 cores. The quorum
returned 0.3 to 1.1 s after the restart.

| Seed | Before | After |
| --- | --- | --- |
| 5 | 2.5, 6.5, 1.8 | 1.3, 2.3, 1.7 |
| 6 | 7.5, 2.8, 3.7 | 2.7, 1.0, 2.6 |
| 9 | 3.0, 5.3, 3.3 | 1.5, 1.9, 2.6 |
| 10 | 4.0, 5.4, 4.6 | 1.5, 3.9, 2.8 |
| 11 | 3.6, 8.7, 5.3 | 3.6, 8.5, 2.7 |

Three runs before and one after had a violation of tracking. In that one, of seed 11, a voter lost its leader for lack of CPU time,
as far as the logs show. The same seed then took 1.2, 1.7 and 1.4 s without the other run beside it. Seeds 7 and 8 overloaded
the relay with both builds. `scenarios/quorum-returns.yaml` passed at its full size before and after, within 0.7 and 1.4 s.

## Left

None of these changes was measured on separate machines, or with a process for each site. When all voters restart, the new leader has no
statement of any site, and two runs then imported 2 MW against a target of 0.1 MW for under 0.2 s.
