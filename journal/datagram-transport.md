# Datagrams beside the TLS stream

## Problem

With 2% packet loss, an order reached 2% of the sites about 300 ms late. That is twice the tolerance, so every order settled
late: 74a05a9 had an apply p99 of 491 ms against 166 ms without loss.

## Options

| Option | For | Against |
| --- | --- | --- |
| TCP with a lower retransmission floor | No new code | A loss still costs over a round trip. A socket option for it needs Linux 6.15. |
| QUIC datagrams or DTLS | Whole protocols from libraries | A standalone trial measured 44 to 105 KiB for each connection and 1.6 to 2.5 times the CPU. Each needs a goroutine for each site, and a second handshake where UDP is blocked. |
| Datagrams without a session, from any node | No spare connection | A NAT admits only the nodes that a site sends to, so each report would go to two. Keys would be replicated state. A killed controller would leave no closed connection as evidence. |
| Chosen: datagrams keyed from the TLS session | Authentication, revocation, backlogs and the path without UDP stay as they are | The spare connection stays. Ordering and retries are our own code. |

## Why the channel is ordered and reliable

Envelopes can be repeated and reordered, so the first sketch sent bare messages. But each other message then needed its own repair: a lost Report
or Receipt withdraws a step (4% of sites at 2% loss), a lost Receipt leaves readings neither saved nor dropped, and a lost Probe looks like a split.
One layer that repeats every unacknowledged frame covers all of them, and the session and the controller did not change.

Order also permits coding each frame against the previous one of its type. The messages are sequences of varints, so that is 40 lines and knows no field.

An answer carries the acknowledgement of its request and has no timer of its own, because the requester retries. A report and its Receipt are thus two packets.

Accepting only rising counters replaces a replay window. An overtaken packet is a loss, and the newer one repeats its frames.

## Copies

A step is about as large as its target, and the tolerance is 1%, so the lost share must be well below that: two packets at 2% loss (0.04%), three at 5%.
A fixed number would waste traffic on clean links and small steps, so the node derives it from the measured loss and the step.

## First run

400 sites, 100 ms round trip, 50 ms jitter, 2% loss, 2 orders a second, on a machine at load average 50: apply p50 101 ms, p99 128 ms.

## Two faults of the return to the stream

- In an uplink cut, the node sent an unacknowledged Receipt again over TLS. The site took it for the answer to a later, lost report, and ran 2 s longer than it had
  stated (up to 3.6 s off the order in 200 seeds). A Receipt now counts only once.
- In a downlink cut, the site moved to TCP, which sends no new data without acknowledgements. The report that withdrew a step never arrived, and the fleet was 15% off for 16 s.
  The site now also sends a datagram until the stream has answered (1.2 s). A site without UDP still has this case.
