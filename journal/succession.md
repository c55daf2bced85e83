# Statuses for the next leader

## Problem

A new leader plans nothing until it has the statuses of all running nodes. At 250,000 sites, decoding and storing them took 172 ms, and
the transfer starts only after the election. After a leader's freeze, that election starts 800 ms late.

## Options

| Option | Outcome |
| --- | --- |
| Every voter always gets all statuses | Reasoned only. Receiving costs 3.4 µs for each site and second, so two followers would add a fifth to the center's budget. One of them [now does](leader-takeover.md#a-standby) |
| Followers get a slow copy | Reasoned only. A status older than 6 s counts as silence |
| A follower asks for them once its leader has been silent for 300 ms | Chosen. It costs nothing without a fault, and the transfer overlaps the wait for the election |
| Also at once when the leader's connection is reset | Built and removed. That election takes a few round trips, and the loser's transfer competes with the winner's |

Silence is measured in the arrival times of other nodes' batches, so a follower's own backlog starts no transfer. At first each silence
started one. An overloaded leader of 250,000 sites was then late so often that a follower decoded statuses for 30 s on end, at 0.1 to 0.3 cores. One leader
now causes at most one transfer a minute.

A voter may be paused between its transfer and its election. It therefore uses a node's records only if that node's stream was current after a
message that the voter sent at most 500 ms before it became the leader.

## Result

250,000 synthetic sites under the mixed load, on 16 cores of a loaded machine. Each build ran once, with three freezes and a crash. Neither run
reached its verdict, so these are the leader's own times and not settling times.

| From the start of leading to the first plan, ms | Freezes | Crash |
| --- | --- | --- |
| Before | 441, 559, 435 | 375 |
| With the transfer during the silence | 1, 1, 1 | 560 |

The first order was planned 490 to 640 ms after a freeze's election, instead of 820 to 940. **The reply to an order sent into the freeze was not faster:** 2.0,
2.3 and 2.6 s, against 1.8, 2.1 and 2.1. After the crash, where the builds do the same, it took 1.9 against 1.5 s, so the machine's load may explain that.
The reply also includes the order's estimate.

After a crash the transfer still follows the election. The first plan took 340 to 420 ms in both builds, because it describes each site once.
That pass has since been [divided among the processors](order-critical-path.md).

Snapshots were left as they are. Cloning and encoding one take under a second of one core every few minutes, on no order's path.
