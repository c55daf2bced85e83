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

## 4,000 sites

docs/performance.md has the table. The first run of each cell with 0, 2 or 5% loss is from 6b99acb, beside `long-cut`. Plain TCP, bursts, the leader kills and
the repeats are from 6bd29ab. By itself, a 20 ms TCP timeout takes settling p99 at 2% loss from 2,488 to 499 ms, and datagrams take it to 201 ms, with 42% less traffic.
Without loss the new version is worse than 74a05a9: 159 against 133 ms, and 1.02 against 0.65 cores.

- First runs had a settling p99 of 370 ms at 2% loss and 421 ms at 5%. Too few copies was a wrong guess: a sixth of the loss budget gave 515 against 507 ms, for 10% more traffic.
- The slow orders closely followed another. Batching the relay, which had a timer for each packet, took the worst of 89 from 507 to 381 ms (405 to 347 without loss).
  Most of the rest is the definition: 23% of Poisson orders are replaced within 130 ms, and run on. So the table uses periodic orders, as the NATS generator does.
- In bursts, a site presumably exhausts its four retries and returns to TCP. Twelve copies and a third of the budget overloaded the relay. Copies of retries were not tried,
  because they would amplify an overload. The tail at 5% loss was not traced.
- Traffic: a report has 94 bytes and its Receipt 62. An idle site uses 325 MB a month. Two copies of each step cost about 330 MB at one order a second.
- A held order without UDP left its tolerance for 0.47 s after one minute, which is when the leader splits it anew (200 sites).
- The second batch had a busy host: its CPUs waited 594 s in 13 minutes, against 35 s in the first. Seven runs gave no figure, so most cells lack their third run.
  The relay exited during four start-ups (2% twice, 5% once, 74a05a9 once; the one message seen was an overload) and was overloaded at 50 and 500 orders a second.
  74a05a9 did not finish with bursts, for an unknown reason.
- Loopback in that batch, on 8 cores, as apply p50/p99: 32/101, 28/80 and 25/66 ms, against 90/333, 23/47 and 22/49 ms for 74a05a9.
  The published loopback runs are from 53e696a, on a quiet host.

`three-failures` uses only TCP. Its settling p99 with seeds 15 to 17 was 1.7, 1.4 and 1.7 s at 1aac137, and 3.1, 12.0 and 1.6 s at 6bd29ab. Seed 16 was off target for 15 s at 1aac137,
32 s at f87301b (a steady 3.4 MW after the cut) and 31 s at 6bd29ab. The suspect is babeb33, which withdraws frequent steps together. The four held-order scenarios ran at 1aac137.
