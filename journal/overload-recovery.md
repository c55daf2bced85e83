# Recovery from an overload

Figures are for [synthetic sites](synthetic-sites.md) unless they say otherwise. `benchmarks/run-overloaded` lets the nodes run for only a part of each 40 ms, and then for all of it again.

## Problem

60,000 sites on four cores used 2.4 of them. After one burst of large orders at 100 s, the gateways stayed 5 to 8 s late **for the remaining 9 minutes**, with half of the renewals, and up to 23,000 sites in fallback.
Nothing had been taken away. The leader sent 25,000 to 49,000 setpoints a second, against 3,000 to 5,000 before, and the gateways needed 45% more CPU time for them.

## The feedback

A count of each round's setpoints by their cause showed three loops.

| Loop | Evidence | Change |
| --- | --- | --- |
| A late acknowledgement makes a site silent. The leader restates it, and moves its power. Each of those envelopes needs an acknowledgement, and each further status of a silent site another restatement. | With no responsive site left, 22,000 to 42,000 restatements a second, which nothing ended. | In a **congestion**, a site that keeps reporting up to its node's watermark stays responsive. |
| An overdue site, or a status that is 6 s old, gets no renewal. Sites in fallback then need more entries and envelopes. | Renewals fell to zero while nearly every site was connected and reporting. | Such a site is renewed from a status of up to 15.7 s. That is safe for any age (L2, L3). |
| The fewer sites respond, the more of them each order moves. | Each order moved every responsive site. | A round is followed by a pause in proportion to its setpoints, of 6 s for the whole fleet. |

A fourth loop needs a leader that cannot store all statuses. A node sent each site's newest status every second even without an acknowledgement, which is the full rate of the reports, so the queue grew until no status could renew a lease.
A node now waits for the acknowledgement. If that takes over 5 s twice in a row, it withholds its last sites, and `center_behind` counts them. One long wait is not enough, because a pause of either process causes one.

| Leader's capacity, in percent of 24,000 sites' reports, in virtual time | Sites that may be renewed, before | After |
| --- | --- | --- |
| 55 | None after a minute | All |
| 20 | None | 4,845 from 64 s on, and at least 4,096 before. The others count for a split from about 72 s on. |
| 8 | Not run | 1,920 from 80 s on, and at times none before |

## When a congestion starts and ends

Treating late sites as responsive hides a real cut for as long as the node is late, and the pause delays orders. So it must not start while other sites could take over.

| Tried | Result |
| --- | --- |
| Most nodes are late for 3 s | Never started. Three late gateways of six nodes are no majority, although they hold every site. Nodes are now weighted by their sites. |
| The nodes of most sites are late for 3 s | Started without an overload. A watermark subtracts every stall of the last 6 s, so a busy gateway is often late. |
| Also, most sites are not responsive although they report. It ends once few are. | Ended too soon, and the next orders renewed the collapse within 10 s. It also started 16 s late, while 20 to 40% of the sites took turns at being silent. |
| Also a watermark that is 6 s old starts it, and one of 4 s continues it | Chosen |
| Only the first two changes, without the pause | No gain. Orders alone kept the gateways late. |

## Results

"Off" is the same commit with the sizes from which these rules apply set out of reach.

**8,000 real sites**, with all nodes at 25% for 120 s, which is under half of what they use. One run each, on a busy machine.

| | Off | On |
| --- | --- | --- |
| Fewest sites with a lease | 0, for over 30 s | 5,328, and over 7,000 for all but 10 s |
| All leased again after | 15 s | 10 s |

**52,000 synthetic sites**, with the gateways on three cores and the voters on two, all at 30% for 120 s. One run each, on a busy machine.

| | Off | On |
| --- | --- | --- |
| Sites with a lease in the second minute | 75 to 10,823 | 16,151 to 31,315 |
| All leased again after | Not within 55 s. 51,923 after 25 s, and 9,676 after 40 s. | 25 s |

**With the gateways on two cores**, which they and the load nearly fill without any overload, and 35% for 120 s, **the 30 s are missed**. On an idle machine, two runs had 95% of the leases after 30 to 35 s,
and all after 55 s, or all but three after 65 s, when the load had ended. A third run, and all three with the rules off, gave no result within their 225 s.

**The scenario of the problem** ran once more for 13 minutes, with other changes of dispatch and renewals too. At each 20 s at least 59,846 of 60,000 sites had a lease, against 37,282.
Its four cores were still too few for the bursts of orders. The center was congested again and again, orders waited for up to 6.3 s, and the fleet was off target for 420 s.

## What remains

- **A gateway that cannot read its sites' reports** falls behind whatever the leader does. Its sites leave after some seconds, and the rest keep their leases. That is not a stable selection.
- **Sites that are late themselves**, as on saturated machines with many simulated sites, start no congestion while the nodes are prompt. 10,000 real sites on two cores then caused 7,000 corrections a second for 23 s.
- A fleet below 8,000 sites has no congestion, and a node with under 1,024 sites no flow control.
- With a quarter of the CPU time that they need, voters lose their leader and commit nothing. All 52,000 sites were leased again 15 s after that ended, in one run.
- A standby call suspends the pause, because its energy is counted from the rounds' samples.
- No fleet of a million sites has run with these changes.
