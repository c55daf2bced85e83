# Reconnect storms

## Problem

The first start of 100,000 sites with standby connections (9 nodes and 20 site processes on one overloaded 32-core machine)
had not finished after 200 s. The machine also ran out of memory during it, for reasons outside the run, so the run shows the
mechanism and not a threshold. The logs showed four feedback loops:

| Evidence | Loop |
| --- | --- |
| Over 300 "node lost" warnings; 16,321 sites logged a takeover | A starved node is silent for 700 ms, its sites move, and each then opens a new standby connection. |
| 18,444 sites logged a handover; terms rose from 4 to 16 in 30 s | A node that misses its quorum for 1.5 s dropped every site at once. |
| "too many open files" | Up to 8,192 handshakes ran at once, and all standby handshakes came within 3 s of the primary ones. |
| 41,241 sites logged a receipt timeout | Handshake goroutines starved the loop that answers reports. |

## Options

| Option | Result |
| --- | --- |
| Queue after the ClientHello | Reasoned only. Each waiting site holds a descriptor and memory, and has already paid for its key share. |
| X25519 without ML-KEM, or session resumption | Reasoned only. Lowers the cost by a constant, and leaves every loop in place. |
| A fixed accept rate | Reasoned only. Right for one machine size. |
| Accept tokens issued by the I/O loop | Built. Ten for each 10 ms pass, so the rate falls by itself when the loop is late. Waiting sites stay in a short kernel queue. |

With it (e8144df): a node hands over 32 sites in each pass, so a short outage moves few; `Welcome` tells a site how long to
delay its standby connection; and a takeover needs a longer silence in a larger fleet, or after the observer itself stalled.

## Result

The four changes were not measured one by one. On separate machines 100,000 sites
started, and 30,000 reconnected, with no missed renewal. The cost: 16,000 sites on three nodes take 10 s to connect from cold.

## One host as 100,000 sites

A later start on one busy machine stalled again, at 17,000 leases. This time the sites used the CPU: 52% of their samples were
in the kernel's search for a free port, as 83,000 of them redialled every 700 ms. Real sites do not share a port table. The
simulator now starts 2,000 sites a second, and nodes keep standby connections only up to two thirds of their descriptors.

## A cold start of 250,000 sites

When all sites started at once on separate machines, at 626212cd, only 59,000 were reachable after 130 s. The gateways used half of their cores, but their hosts sent 2.7 million SYN cookies, and the software
network was saturated. 56% of the attempts timed out. A timeout caused no backoff, because a paused node must find its sites waiting, and a dial without an answer was replaced after 700 ms.
So 190,000 sites offered up to 270,000 dials a second to gateways that can finish about 12,000 handshakes.

| Option | Outcome |
| --- | --- |
| Count timeouts as rejections | Reasoned only. The first comes after 10 s, so the full backoff would take over 30 s. A rejection also delays only one attempt. |
| Back off from unanswered dials | Reasoned only. A site would then return late from each outage of its own link. |
| Back off with the time since the search's first TCP connection | Chosen. That connection shows that the link works. |

A starting site knows the size of its fleet only from the number of its configured nodes. One that lists only the voters still backs off from their refusals, by up to 8 s. The cost is that a large fleet's
last site returns up to 24 s after the center has recovered, if it has lost its session.

With this backoff, at fed22424 and on 16 center cores, 235,000 sites had a lease 80 s after their start, and all after about 135 s. That is one run.
