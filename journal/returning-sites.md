# The return of many sites

## Problem

After a cut of 30% of 250,000 sites, the last lease took 22 s. A starting site seemed to cost the center 3 to 6 ms of CPU, but that
included its ordinary work meanwhile. A gateway's profile shows about 1 ms for a full handshake, and 0.4 ms for the session and its backlog.
Of the handshake, the key exchange takes 38%, checking two signatures 23%, and signing 10%.

A returning site also took whichever node it happened to dial. A voter then moved it, which is a second handshake. A site that lists only the
voters always paid both.

## Handshakes

CPU time of the node in µs, from `BenchmarkHandshake`: three runs of 500 on a loaded machine.

| Key exchange | Full | Full, and issue a ticket | Resumed |
| --- | --- | --- | --- |
| X25519 with ML-KEM | 1,030 to 1,164 | 1,091 to 1,167 | 599 to 715 |
| P-256 with ML-KEM | 1,002 to 1,132 | 1,024 to 1,116 | 557 to 618 |
| P-256 alone | 826 to 869 | 833 to 923 | 392 to 432 |

The [earlier estimate](site-connections.md#resumption) of a fifth to a quarter was too low: a ticket saves 40%.

| Option | Outcome |
| --- | --- |
| Ticket keys that all nodes share | Reasoned only. Any node could then forge a session of any site at any other. Removing a node would need a new key everywhere, and the end of every resumed session, because a session does not show who made its ticket |
| Each process has its own keys, and a site returns to its node | Chosen [at first](#resumption-at-any-node). No secret travels, and admission gets the same chain as from a full handshake |
| P-256 with ML-KEM | Saves under 10%, within the noise. Not adopted |
| P-256 alone for a resumption | Saves another 250 µs. But the site chooses before it knows that its ticket is valid, so a restarted node would get a full handshake without ML-KEM |
| One round trip | `crypto/tls` always repeats the key exchange, and takes no early data outside QUIC. A resumption saves CPU, and no round trip |

A ticket lasts for 7 days and comes only with a handshake, whereas a session can last for months. A benchmark would not show that, so a site
fetches a new one every 36 to 72 hours. The loss of a node and a cold start still need full handshakes.

## Returning to the previous node

If no dial has connected for 2 s, the site's own link was down. It drops the first connection that succeeds, and dials its previous node, once.
That costs one round trip. It then waits in that node's queue for up to 7 s, in proportion to the node's sites, because a second attempt after
700 ms would get a full handshake at once and waste the first. If that node is frozen as well, the site loses that time.

15,000 of 30,000 real sites returned to three gateways of one processor each, over TCP. The voters had many cores. The runs alternated on 32 idle cores.

| Build | Last lease, s | Last backlog, s | Center over the 41 s, cores |
| --- | --- | --- | --- |
| Before | 7.9, 7.8, 6.3 | 5.9, 5.6, 5.4 | 2.65, 2.50, 2.39 |
| Return to the previous node | 8.2, 7.7, 7.8 | 6.3, 5.8, 5.9 | 2.39, 2.19, 2.26 |
| Also tickets | 6.9, 6.9, 6.3 | 5.2, 5.0, 4.8 | 2.34, 2.25, 2.13 |

The return alone saves CPU and no time here, because the idle voters had done half of the first handshakes.

## The last two seconds

The last lease came up to 2 s after the last backlog. The node still awaited the acknowledgement of an envelope that the cut had lost, so the site's
first report counted as overdue, and only its second was renewed. At any other node that wait did not exist. It now ends with the session.
A unit test shows that cause, and the gain was not measured again.

## Resumption at any node

With a key for each process, the sites of a lost or restarted gateway, and every site that a voter moves, paid a full handshake.
All nodes now share one key, as RFC 5077 describes for a cluster. The objection above was the removal of a node, which has three answers:

- The key has a generation, which is the number of removed nodes. A node creates a new key when that number rises.
- It adopts only a key of its own generation, the oldest, and sends its key to no node that it knows as removed. A key therefore passes only between
  nodes that know the same removals. Relaying each node's key, as for watch tickets, would let a voter that lags pass the new one to the removed node.
- Sessions that were resumed under an older generation are closed, 0.5% of a node's connections each second.

Until its removal, a stolen node can now open a session in any site's name at another node. It could already send the leader any status.
The key is not rotated by time. Every handshake has its own key exchange, so a stolen key opens no recorded traffic, and it lies in the same memory as the node's own.

The table above says that the site must choose the key exchange before it knows its ticket to be valid. That was wrong: it offers X25519 beside the hybrid anyway, so
the node can choose. `BenchmarkHandshake`, three runs of 1,000 on a loaded machine:

| Handshake | Node, µs | Site, µs |
| --- | --- | --- |
| Full, and issue a ticket | 1,000 to 1,040 | 1,108 to 1,139 |
| Resumed, X25519 with ML-KEM | 596 to 635 | 731 to 781 |
| Resumed, X25519 (chosen) | 431 to 445 | 584 to 604 |

An expired ticket must not lead to a full handshake without ML-KEM. Refusing that in `VerifyConnection` was too late: the site had finished its
handshake, kept the ticket, and would have been refused for good by a node whose clock is ahead. The node now fails when it selects its certificate.

TLS takes one round trip, after one of TCP and before one for Hello. A session over UDP alone was not built.

## Abandoned connections

With resumption, the last of 75,000 real sites still had its lease only after 21.7 s. The gateways' logs showed that they had reached their limit of 18,000
connections with about 11,000 sessions, and by their profile half of the handshakes were full ones. Two causes fit that:

- A returning site closes its first connection, to dial its previous node. The node found that out only when the connection reached the top of its
  stack, or after 8 s, and until then it counted toward the limit. The node now polls the whole stack for closed connections every 100 ms.
- `crypto/tls` deletes a ticket after any failed handshake, also if the node only closed the connection. With one ticket for all nodes, each refusal
  thus cost a full handshake. A site now drops its ticket only after an error of TLS itself.

Each has a unit test. A smaller run did not reproduce the delay: 4,800 of 16,000 real sites returned to four gateways within 2.5 s before, and 2.4 s after.
An earlier pair took 5.2 and 8.5 s, but the sites of its second run stalled for 3.2 s on shared cores.

A return costs a gateway about 0.9 ms, so 75,000 need about 65 core-seconds beside its other work.

## No handshake before the lease

With all of the above, the last of 75,000 real sites had its lease after 13 to 20 s. Every gateway was saturated for that time, so only fewer handshakes could help.

| Option | Outcome |
| --- | --- |
| Cheaper handshakes | Reasoned only. Half the cost would still take about 7 s, and the connected sites would still starve meanwhile. |
| The node keeps only the keys, and a Hello travels by datagram | Reasoned only. It frees a descriptor, but needs sessions without a connection in the node and in both simulators. |
| Both ends keep the session, and the site searches beside it | Chosen. It needs no new message. |

The site sends nothing in a suspended session, so the leader sees the same silence as before. After 15 s the node reports a disconnect, as before, and keeps the connection.

- **A Status asks for the resumption, and not a Report.** Its echo is as old as the cut, which would date a reading up to 1% of that early, and renews no lease. The Receipt brings a new stamp.
- **The stream is useless for about as long again as the cut**, because TCP doubles its timeout. So the site still makes a handshake, but later, spread over 15 s at a gateway of 12,000 sites.
- **A resumed session without a Receipt is not suspended again.** A node that a site can only hear would otherwise end each of its searches.
- **A Receipt from before the resumption answers nothing.** After a cut of the downlink the stream delivers two, and the second extended the site's contact by 5 s that its node had not seen. The site bounds the node's clock by its last echo.
- A site also suspends when its node is merely late. It used to close that session, and then waited in the same queues as the returning sites.

Only sites with a watch do this, so a fleet of up to 8,000 has its backlogs as soon as before.

**Results.** 12,000 of 36,000 real sites returned after 25 s to three gateways on two cores, without link delay, on a busy machine. The builds alternated, and other changes lie between them.

| s | Before | After |
| --- | --- | --- |
| Last lease | 7.6, 9.0, 10.2 | 1.8, 1.5, 1.5 |
| Last backlog | 9.6, 12.9, 10.9 | 11.1, 10.8, 11.0 |

**It failed at 250,000 sites on 16 cores** (fed22424). Three gateways shared each core, with 4% of it idle. The return made them late by seconds, so they admitted no connection, and the last lease
took 159 s. A gateway's profile has almost no handshake. Its time went to repeated datagrams, reports on TCP, and 17% to connections that it never served. Three changes followed, and none has run on gateways that saturated.

- A session that a late Receipt had resumed was closed at its next silence, and its site then needed a handshake. It is now suspended again.
- A site now waits for 2 to 4 s before it searches. With 4 to 8 s, a site that could reach only one of eight nodes lost its lease in the simulation.
- The search for closed connections in the queue takes at most 2% of the time.

A gateway without idle time still cannot take a return. Reports on TCP cost it more than datagrams, just when it is late.

## The simulator's own queue

A process of 1,000 sites limited its handshakes, but not its dials. On a saturated machine each attempt waited in that queue, its site added another after 0.7 s, and both expired
after 10 s. A cold start of 18,000 sites on five cores logged 28,000 such timeouts. A search now starts no attempt while over 128 handshakes wait in its process. A single site never has that many.

## No handshake after a cut

The resumption above saved the handshake before the lease, but not its cost.

| Left over | Change |
| --- | --- |
| A cut-off site dialled every 0.7 s, which kept a site machine busy throughout. At the return, all opened a TCP connection, only to learn that their link worked. | An empty datagram finds that out. After 10 s and a try at each node, a site dials every 3 to 6 s, and ends the dial before TCP repeats it often. |
| Each site replaced its stream within 16 s, because TCP had backed off. That saturated the gateways and the site machines, and the first handshakes delayed the last leases. | A site writes nothing to its stream while its link is in doubt, so the stream works at once. The backlog uses it, 5 to 20 s later. |
| All sites returned within 0.7 s. | They spread that over up to 3 s. |

| Option | Outcome |
| --- | --- |
| Probe with a Status | Reasoned only. It saves a round trip, but a cut of the downlink would no longer be a silence. |
| Probe every 2 s | Reasoned only. At 2% loss the last of 75,000 sites needs four tries. |
| Bound TCP's timeout with `TCP_RTO_MAX_MS` | Reasoned only. It needs Linux 6.15 at the sites. |
| Hold the frames, and write them when the link returns | Reasoned only. A Report on the stream makes the node answer there, and its direction still stalls. |

**The spread was not in my first design.** Without it, two runs had their last lease after 11.4 and 7.1 s, and the gateways stayed saturated for 17 s, at three times the usual packets. A return costs
about eight packets, so a burst made them late, and both ends then retried everything. With it the next run had 5.0 s. Those runs also differ in the time of the cut: at 2 s it fell into a large step,
and each such run missed that order for 10 to 21 s.

The node's direction of the stream still stalls for up to the length of the cut. It carries only Move, Watch and Refusal then. A site whose node has lost the session,
or whose IP address has changed, now returns up to 6 s later.

**Results.** `benchmarks/return-18000.yaml`, with 66 s of load, under `run-pinned`: 6,000 of 18,000 real sites return to two gateways. The gateways share one core with a busy loop, and so do those sites.
Six builds ran side by side, three times, on 32 virtual EPYC cores. The host withheld 36 core-seconds in the first round, in which the two oldest builds did not finish within 150 s.
Each of the three middle rows adds one change of the sites to the row above.

| Build | All leased after the start, s | Last lease after the cut, s | Worst order, s | Late renewals | Gateways, core-seconds |
| --- | --- | --- | --- | --- | --- |
| aedc7887 | 66, 53, 37 | -, 14.4, 17.3 | -, 4.8, 4.3 | -, 0, 0 | -, 29, 28 |
| d5ba740b, which resumes sessions | 60, 53, 48 | -, 10.1, 9.4 | -, 4.1, 3.5 | -, 0, 0 | -, 28, 29 |
| No dial behind a long queue | 32, 32, 26 | 19.1, 15.0, 12.2 | 6.9, 6.0, 3.0 | 2,801, 498, 185 | 47, 36, 35 |
| Probes, and rare dials | 33, 32, 28 | 33.3, 10.3, 7.4 | 10.0, 4.9, 3.4 | 591, 0, 0 | 43, 29, 28 |
| An idle stream | 33, 31, 26 | 11.1, 6.7, 5.9 | 6.5, 0.8, 1.9 | 0, 0, 0 | 30, 26, 25 |
| All of it, with all other work on the center up to 0ba20698 | 34, 28, 27 | 13.7, 7.3, 9.4 | 13.3, 7.1, 7.3 | 0, 0, 0 | 35, 34, 33 |

So resumption does gain against aedc7887, and stays. The first change halves the cold start, but by itself makes the return worse. **The last row is worse than the one above it.**
Its gateways need more CPU time, and so have less for the return. One later pair of runs on a busy machine had its sites with the center of d5ba740b, and with its own: 5.6 and 3.7 s for the last lease,
1.3 and 1.2 s for the worst order, and 45 and 55 µs of the center for each site and second. I did not find which change of the center costs that.
The backoff by the age of a search needs over seven nodes, so these runs do not judge it.

At 250,000 real sites and 6a3138b5, one run had all sites leased 49 s after their start, and 6.3 s after the cut, with the last backlog after 29 s. d5ba740b took 19.5 s in another scenario, with smaller site machines. That run's site machines had six cores, and each gateway two.

## Late backlogs

At 250,000 real sites, the last backlog took 29, 60 and 86 s, against 15 to 22 s at aedc7887.

**The first 23 s are a trade-off, which stays.** The return is spread over 3 s, and the backlogs follow 5 to 20 s later, so that they delay no lease. Each further suspension starts that delay again.

The rest fits a stalled stream. A Backlog that is written just after a cut has begun stalls the site's direction, and a Receipt can land in the node's stalled direction. The site gave up after 60 s, and 23 + 60 s is about the worst run.
Those runs kept no history, so that is inferred. `benchmarks/stalled-streams.yaml` shows the first case with 9,000 real sites. One cut and a pause of a gateway did not: that run took 13 s.

| Option | Outcome |
| --- | --- |
| Replace the session after 18 s without an answer | Chosen. A node resolves each reading within 10 s, also in an overload, so a working stream causes no handshake. |
| Send the backlog again after 5 s | Reasoned only. It is faster for a lost Receipt, but useless in the site's direction, and multiplies the backlogs of a late node. |
| End the suspension if a Backlog is unanswered | Reasoned only. That site then needs a handshake before its lease. |

| Three alternating runs of 104 s, on four cores | Before | After |
| --- | --- | --- |
| Last backlog, s | 57.1, 56.8, 56.0 | 29.1, 29.7, 29.9 |
| Last lease, s | 3.1, 2.7, 1.7 | 2.8, 2.8, 4.3 |

The host starved the last run, which is invalid. At 12,000 sites for each gateway, such a site should now take up to about 43 s. That has not run.
