# One connection for each site, or two

## Problem

With one connection, the sites of a killed node all run a TLS handshake before they can apply an order. The sites of a paused node
notice nothing until a receipt is overdue, 4 to 6 s later. A site that dials a paused node waited 10 s, because the kernel accepts TCP.

## Measurement

Both designs are in commit 68c1259; `fleet.disable_standby` selects one. Each run has 1,000 sites in one process, 3 replicas, 10 orders and
20 reserve changes a second for 13 s, and loses its leader for 6 s. The four cases ran side by side, three times, on 32 cores at
load 120 to 135. That load alone puts the median apply latency at 29 to 74 ms. No run had a violation.

| Leader is | Standby | Apply p99 (ms) | Worst apply (ms) | Worst delivery (ms) | Site memory (KiB) |
| --- | --- | --- | --- | --- | --- |
| killed | on | 184, 195, 426 | 271, 294, 680 | 264, 289, 359 | 96 to 97 |
| killed | off | 196, 305, 427 | 318, 436, 548 | 195, 421, 541 | 63 to 67 |
| paused | on | 760, 804, 820 | 827, 906, 973 | 768, 796, 849 | 90 to 96 |
| paused | off | 4,741, 4,799, 4,803 | 5,926, 5,977, 6,232 | 777, 819, 899 | 61 to 63 |

The standby connection is on by default for the paused case: 6 times faster. Delivery is the same, because other sites make up the
power while they have headroom. For a kill, 333 handshakes are lost in the noise. The gain there should grow with the fleet, which was not measured here.

## Dialing past a paused node

A site cannot tell a paused node from one with a long handshake queue. Only the last option was built.

| Option | Outcome |
| --- | --- |
| A short handshake timeout | Once the queue is longer than the timeout, every handshake is abandoned and none completes. |
| Dial all nodes at once | Multiplies each mass reconnect by the node count. |
| Race a second node after 700 ms and a third 3.5 s later; abandon nothing for 10 s | Chosen. A site has at most two handshakes open in its first 4.2 s. |

An attempt ends at Welcome, not at the handshake. Promoting a standby connection is therefore an ordinary attempt that skips two steps,
and a dead one loses the same race. Two nodes may both receive Hello. The loser gets no report, so it creates no contact record.

Without a Takeover, a missing receipt suggests that the site's own link is down. Hello would then wait in TCP's exponential backoff,
while a new dial succeeds within 700 ms of the link's return. The site therefore closes the standby connection too.

## At full size, on an idle machine

4,000 site processes under full load, with an order at the moment of each fault. Three alternating runs at 22acd5a.

| | Leader paused: worst apply ms | Leader killed: worst delivery ms | Leader killed: worst apply ms | Refused changes | Center cores | Largest process MB |
| --- | --- | --- | --- | --- | --- | --- |
| One connection | 6,031, 6,016, 6,008 | 254, 270, 246 | 941, 902, 887 | 40, 41, 40 | 2.35, 2.27, 2.26 | 205, 212, 218 |
| With a standby | 864, 845, 844 | 200, 181, 200 | 203, 182, 214 | 0, 0, 0 | 2.57, 2.59, 2.62 | 240, 229, 226 |

The standby is the default. Worst delivery after the pause was 0.82 to 0.85 s with both, because the other sites could make
up that order; a larger one would have waited the 6 s. Sending every envelope on both connections was only reasoned about:
it doubles the fan-out, which is the largest stage, and cannot deliver before the new leader is elected either.

## Timers as built

Each site tries the nodes in its own order, derived from its ID, so a failed node's sites spread over all others.

| Event | Next attempt |
| --- | --- |
| Reset or refusal | At once, until every node has been tried. Then after 350 to 700 ms. |
| TCP gets no answer | After 700 ms. One earlier attempt stays open for up to 10 s, for slow links. |
| TLS handshake, or Hello on the spare connection, gets no answer | After 700 ms, at another node. A third starts 3.5 s later. |
| The handshake completes, but Hello gets no answer | After 3.5 s, at another node. |
| A report has no receipt | At the first tick after 3 s plus twice the connection's shortest round trip. |
| A reading is neither saved nor dropped | After 60 s. |

The first Welcome wins. Until then each handshake stays open for up to 10 s, and a site has at most one at each node.

From 1 to 3 s after Welcome, or later at a node with many sites, a site opens a second TLS connection to the next node in its order, and leaves it idle.

| Event | Result |
| --- | --- |
| The primary connection is reset or refused | The site sends Hello on the spare connection, with no handshake. |
| The spare node sends Takeover, because the cluster has lost the primary node | The same. |
| A report has no receipt | The site closes both connections and dials. |
| The spare connection fails or is refused | The site tries the next node after 0.5 to 1.5 s. |
| The spare node is short of file descriptors | The site tries the next node after 2.5 to 7.5 minutes. |

A process opens only the spare connections that its open-file limit permits. With a limit of 20,000, each of up to 8,848 sites has one, and 1,872 of 16,000 do.
