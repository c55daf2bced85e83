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

## Left

Nothing was measured on separate machines, or with a process for each site. When all voters restart, the new leader has no
statement of any site, and two runs then imported 2 MW against a target of 0.1 MW for under 0.2 s.
