# Overloads that sustain themselves

## Problem

At 100,000 sites on the reference link, the leader was killed and restarted 10 s later. Within 6 s of the restart there was another
election, and 87,875 sites counted as out of contact. A regional cut followed. Seven minutes later the center had reached term 36 and had not
recovered. That history was not checked. The loop below is inferred from the logs and the code:

1. A voter that was silent for 600 ms got all of a node's records again, and from a voter also every record older than 2 s. On a slow
   voter that is the whole fleet, 17 MB, which makes the receiver slower.
2. Receipts wait for a majority's echo. After 3 s without one, every site left its node.
3. A node that lost the log for 1.5 s refused all of its sites within 2 s.
4. Sites dial every 700 ms, and at once after a reset. At 250,000 sites that alone was 50,000 packets a second into each node, about all
   that these machines receive. Messages between nodes were then lost too.

A separate defect showed first: in a mass connect the leader lost all of its own sites. Each admission took the replica's lock three times,
in the one loop that serves them. Admission now has its own lock, which only applying an entry excludes.

## Changes

| Step | Bound |
| --- | --- |
| 1 | One repetition for each 100 µs × sites, except to a new process, with at most 4,096 records of other nodes. A voter whose echo is 1 s old gets only reports and disconnects. |
| 2 | A site waits up to 8 s longer while its node acknowledges datagrams. |
| 3 | A node waits 2 ms for each session beyond 2,000, up to 10 s. |
| 4 | After an attempt that connects and fails, a site with six or more nodes waits 1.4 to 8 s. |

Backing off after unanswered dials was rejected: they look like a cut, after which sites should return within a second.

The four were measured only together, in one run. The center then survived two leader kills, a restart, a cut and a mass reconnect, with no
election but those for the kills. The cost is a slower mass reconnect: the last of 30,000 sites had its lease after 19 s. The run still
had 548 late renewals and 5 times off target for 3.3 to 6.3 s. The renewals that I read, 10.3 to 10.8 s apart, were in that reconnect. I did not trace either kind.

## 250,000 sites

| Start of the sites | Build | Result, before any order |
| --- | --- | --- |
| All at once | Without the bounds | After two minutes no node had datagram traffic. Voters used up to 5 GiB. |
| Over 50 s | Without | A split at 178,524 sites |
| Over 70 s | With | 80 s after the last start, 236,080 sites were reachable and 190,603 leased. Telemetry did not commit. |

In the last run the nodes used 15 cores and 17 GiB, and the busiest gateways 0.9 of their one core. Spare connections do not fit in
20,000 descriptors at this size.
