# Failures on overloaded cores

## Problem

On a busy machine, `regional-cut` had twice failed with one unjustified refusal, and one `steady-16000` run had stalled
for 8.5 s. Their histories were not available, so the causes below are those of reproductions with the same symptoms.

Each reproduction ran a whole scenario on one 8-core virtual machine, with busy loops during the load. A sampler counted
the sockets with unread data and the length of each accept queue. Runs at one setting differ widely.

| At 74a05a9 | Busy loops | Result |
| --- | --- | --- |
| `regional-cut` | 0; 16; 16 | Pass. The north had its leases again after 3.8; 8.4; 9.2 s. |
| | 64; 64; 200 | 11; 0; 290 unjustified refusals. Leases after 11; 17; 34 s. |
| `steady-16000` | 8; 32 | Pass, with a worst apply latency of 0.7 s. |
| | 64; 128 | Worst apply latency of 7.4; 33 s, and late renewals. |

## The stall

Our first guess was that a node's writes starve its reads. The sampler showed the opposite: about 10,000 sockets with unread
data at the sites, and mostly under 1,500 at the nodes. A starved process with 8,000 sites runs their timers before their
reads. Each site then saw no Receipt for 3 s and reconnected, and the handshakes starved the process further.

A site now keeps its connection while it has unread input. Each row has 40 busy loops and one run on each of four machines,
in varying order.

| Version | Logged receipt timeouts | Apply p99, s | P4 violations |
| --- | --- | --- | --- |
| TCP (c3feb03) | 14,450; 10,787; 14,565; 12,875 | 32; 11; 21; 29 | 150; 1; 57; 462 |
| With the rule, and the connection order below | 3,604; 271; 2,831; 336 | 13; 5.8; 8.1; 4.2 | 0; 0; 0; 0 |
| Datagrams (810d586) | 17,311; 15,031; 13,573; 14,461 | 40; 32; 31; 36 | 3,024; 1,486; 1,644; 3,307 |
| With the rule | 536; 8,632; 2,468; 121 | 16; 12; 13; 15 | 92; 0; 9; 48 |

The rule removes most of the feedback, not the shortage: every one of these runs still had late renewals. The datagram
version is worse under this load. It ran on other machines, and we did not profile it.

## The refusal, which remains

The refusals that we read were of two kinds. In both, the center reported what it had observed.

- Between 400 and 1,400 sites did not answer within the 2 s of a contact check, or had not yet reconnected, so the fleet
  counted as split. One run had exactly one such refusal.
- A single site of the north was still not back 10 s after the cut. A starved node accepts few connections, and its accept
  queue held hundreds for as long as the load lasted. The one site that we traced reconnected after 3 s, was refused for having
  opened a newer connection, and then needed 29 s.

The fault relay's own accept queue was also full in some runs, so part of the delay is the test's. No option helped.
All rows have 64 busy loops.

| Option | Result |
| --- | --- |
| Wait at most 5 ms for an accept token | Refusals in 2 of 3 runs, as without it. |
| Also read sockets every 100 ms during a fan-out | Refusals in 1 of 3 runs, but no consistent gain in `steady-16000`. |
| Always accept 200 connections a second | Worse: in 4 of 6 runs other sites timed out too, and the reconnect took over 50 s. |
| An older connection never replaces a newer one | Refusals in 5 of 6 runs, as without it. Sites were refused for a newer connection about as often. |
| An accept queue of 128 instead of 1,024 | Refusals in 8 of 11 runs, against 7 of 11. |
| A contact check of 3.5 s instead of 2 s | Refusals in 7 of 11 runs, against 7 of 11. |

Not tried: cheaper handshakes through session resumption, and accepting the newest waiting connection first.
