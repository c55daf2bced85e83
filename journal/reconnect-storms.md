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
