# A late center that stayed late

## Problem

At d5ba740b, 250,000 real sites collapsed without a fault. Setting the commitment sent every site an envelope, and three minutes later the center had not recovered.
Three gateways shared two cores with their machine's software network, and each got 0.13 of a core.

| Evidence | Loop |
| --- | --- |
| A gateway's loop spent 80% of its time reading packets, and under 15% sending. | It read the socket again after each 384 answers, for up to 65,536 packets. Retries arrived as fast as it read them, so it answered almost none. |
| A third of its time went to accepting and closing connections, and none to handshakes. | A site without a Receipt dialled after 2 to 4 s, and about five times in the next 16 s. |
| Few sessions were left. | A repeated Grant resumed a session. If no Receipt followed, the site closed it, and then needed a handshake of 1 ms. |
| Each voter held 17,000 connections, and the leader had no idle time. | A voter with a surplus still admitted 200 sites a second. |

## Changes

| At the node | At a site with a ticket |
| --- | --- |
| An overloaded loop answers what it has read before it reads again, and reads at most 16,384 packets. The kernel drops the rest, which costs nothing. | It never closes a session for silence. After a resumption without a Receipt, only a Receipt resumes it again. |
| It keeps only the newest packets of a site, and does not decode the others. | It asks its node once in 2 s, searches after up to 8 s, and then dials at most every 4 to 8 s. |
| It admits sites for each pass of its loop, and not [by the time](zone-loss.md) that has passed. | It does not fall back to TCP, which costs the node more. |
| Beside gateways, a voter stops admitting at 2,000 sites beyond its part, or at 2,000 sites without idle time. | After a Receipt that came too late, it takes the round trip to be 1.5 s, so it sends about one retry and not four. |

| Not built, or removed | Why |
| --- | --- |
| Stop accepting TCP under overload | Reasoned only. Sites would take their own link to be down, and dial every 0.7 s. A connection makes them back off. |
| Accept with raw system calls | It would save about 40% of a refusal, by the profile. Fewer dials save more. |
| At most 1.4 s between attempts while the lease lasts | Written for the loss of a zone, and removed before any run: it would have multiplied these dials. |
| No handshake at all under overload | Removed. Handshakes had taken none of the collapsed gateways' time, and a zone's sites must get in after an election. |
| A probe with retries as soon as the channel is down | Removed. It doubled a late node's packets. |

## Results

With 18,000 sites whose gateways had 60% of the CPU time that they need for 35 s, the sites logged 59,000 failed handshakes before and 600 after, in one run each.

One machine has no software network to starve its gateways further, so the earlier code recovers here too. Only a run on separate machines can show that the collapse is gone.

**Wrong guess.** With only the first row of the node's changes, reading still took 43% of a starved gateway. Most packets overflowed their connection's inbox, and were decoded at once.

**Cost.** If UDP fails in the middle of a session, a site of a large fleet gets no envelope for about 11 s, until it has a new session. Its lease lasts. Before, TCP took over after 2 s.
