# 250,000 real sites on separate machines

## The question

On 32 cores, 100,000 real sites pass without link delay, and 250,000 synthetic ones without sockets, TLS or loss. 250,000 real sites need about 22 cores and 50 GiB
beside the center, and their link another 800,000 packets a second. So one machine cannot answer this:

**With real fan-out, handshakes and 2% loss, does a center keep all six promises for 250,000 sites through a leader's freeze, its crash and the three failures? How soon
does power settle, and how many cores and how much memory does the center need?**

The smallest set of machines that answers it has one for each node, one for the operator, and 25 for the sites, because a machine has ports for at most 14,000.
A first run gives profiles of real gateways. Three runs of the changed code follow.

## The first run (94e168e1)

It failed. Three voters had four cores each, and twelve gateways one. P1 to P6 held, and none of 70.8 million readings was lost. But there were 138,866 late renewals,
4 violations of tracking and 4 wrong refusals. 18 of the 250 site processes stalled for up to 3.5 s.

| Settling without a fault: p50; p99 | Worst order: freeze; crash; three failures | Last lease | CPU; memory a site | Failed reads |
| --- | --- | --- | --- | --- |
| 256 ms; 2.5 s | 16.8; 8.3; 10.2 s | 32 s | 42 µs; 65 KiB | 20,018 of 92,289 |

- **The leader slowed with time.** Its machine's user time rose from 29% to 55% of six cores in 330 s, and the median reply to an order from 52 to 421 ms. So it was saturated
  before the first fault. The synthetic benchmarks last 110 s, and had hidden that.
- **Twelve gateways were my mistake.** The machines allow 20,000 open files, so a gateway takes 18,000 sites, and the voters served the rest. That was a tenth of the leader's CPU.
- **Reads timed out from the first second on**, on their way to the leader.
- A gateway with 18,000 sites used 0.47 cores, a follower 0.9 and a site machine 0.7, its software network included. So the site machines can be smaller.
- A first attempt lost five minutes, because the site machines had 16,384 ephemeral ports and I started the load without reading their error.

## The second run

**Does the leader still slow with time, now that it sheds reads and serves no sites, and what delays an order after a failover?** Synthetic sites send no
datagrams and lose no packets, so only real ones can confirm that. This run has 16 gateways, and profiles before and during the faults.

It passed, at f8b3b783, with no failed read. The leader did not slow: the median reply to an order stayed between 44 and 81 ms. 58 site processes stalled, for up to 3.2 s.

| Settling without a fault: p50; p99 | Worst order: freeze; crash; three failures | Last lease | CPU; memory a site |
| --- | --- | --- | --- |
| 255 ms; 1.3 s | 2.0; 3.4; 19.3 s | 21.7 s | 34 µs; 49 KiB |

The cut fell into a step, which cost a lease. The logs and profiles showed three defects that no check and no synthetic run had found.

- The thawed leader raised a false alarm of a split, from a view that it had read as a follower (535fd4ff).
- A voter without the telemetry log won an election, and resigned only after 2.3 s (73077abd).
- Abandoned connections filled the gateways' descriptors in the reconnect, and each refusal cost the site its ticket (ecf8880d).

## Three runs on 16 cores

Both earlier runs gave the center more cores than the target allows: 24 and 28, of which it used 10.6 and 8.5. **Does it keep its promises and targets on 16?** Each voter gets three cores,
and each of seven other cores runs three gateways, because of the limit on open files.

**It does not.** At 155b91b8 the three gateways of a core took 85% of it before any order. One machine lost 45% of its time to its host, the alarm `center_behind` came and went, and
95 to 1,900 sites were unreachable in the samples taken. The registration waits for every site, so it timed out. A gateway costs about 20 µs a site on a quiet host, and 24 here.

I replaced that machine and gave each three gateways two cores, 23 in all. The runs with seeds 12 and 13 both kept P1 to P6, and both failed.

| | Target | Seed 12 | Seed 13 |
| --- | --- | --- | --- |
| Center cores: allowed; used | 16 | **23**; 9.6 | **23**; 9.4 |
| Violations of the six promises, false splits, failed reads | 0 | 0 | 0 |
| Other violations | 0 | **167 late renewals** | **362 late renewals, 2 of tracking, 1 of convergence** |
| Settling without a fault: p50; p99 | p99 of 500 ms | 259 ms; **1.5 s** | 292 ms; **2.9 s** |
| Worst order through the leader's freeze | 2 s | 1.1 s | **4.0 s** |
| Worst order through its crash | 2 s | **2.7 s** | **3.2 s** |
| Worst order through the three failures | p99 of 2 s | **24.8 s**, with a [cut in a step](../docs/limits.md#power-without-contact) | **7.0 s** |
| Longest time off target, excused intervals included | | 9.0 s | 4.1 s |
| Last lease of 75,000 returning sites | 10 s | **13.9 s** | **20.4 s** |
| Center CPU for each site and second | 35 µs | **38 µs** | **38 µs** |
| Peak memory of all nodes for each site | 32 KiB | **55 KiB** | **58 KiB** |

- The first late renewals of seed 12 were in one process, at the time of the run's last stall of a site process. Others, at 429 s, had no such stall. [Another entry](late-renewals.md) has the likely causes of
  these and of the other violations. Renewals have been [in the order of the sites' indexes](million-sites.md#renewals) since before the second run, which had no late one.
- The second run had more cores, fewer gateways and older code, and did better in most rows. So these runs do not show that the changes between them gained anything.
- Memory rose from 49 to 55 and 58 KiB. Five more gateways and the heap's adaptive headroom are the suspects; the voters alone rose from 7.8 to 8.8 and 9.3 GB.
- The median of about 260 ms explains part of the tail: orders arrive at random, and one that has not settled runs on into the next.
- The histories, 5 GB each, were too large to keep. A report should list its slowest orders and its stalls with their times, so that the two can be compared.

A third run of 155b91b8, with seed 14, also kept P1 to P6 and failed: 1,145 late renewals at about 626 s, during the read-back, and 1 violation of tracking.

| Settling without a fault: p50; p99 | Worst order: freeze; crash; three failures | Last lease | CPU; memory a site |
| --- | --- | --- | --- |
| 210 ms; 978 ms | 0.9; 6.6; 3.2 s | 13.4 s | 38 µs; 56 KiB |

## A run with the phases of each order

Five runs gave a p99 of 1.0 to 2.9 s against a limit of about 0.23 s, and none said why. 32 cores cannot run this fleet, so separate machines must answer:
**in which phase, and on which machines, do the slowest orders of 250,000 real sites spend their time, and what precedes a late renewal?** The machines are those of the last three runs.
`benchmarks/run-machine` runs each step on them.

[Where the time goes](where-the-time-goes.md) has the answer. A first attempt started all sites at once, and collapsed: after 130 s only 59,000 were reachable. The run
then started one site machine every 3 s.

## After the changes to the leader and to reconnects

The collapse, the starved leader and the gateways' CPU time appeared only with real packets. **Does a simultaneous start of 250,000 sites now end, do 16 cores serve them,
and where does the time go then?** The synthetic million runs again beside it, on machines of its own, to show whether its leader now keeps up.

It did end, and 16 cores [did not serve them](where-the-time-goes.md).

## Three runs of the final code

The fixes for saturated gateways and for the million's statuses have not run at size. **On the 23 cores of the earlier runs, do seeds 12, 13 and 14 now pass, and how do their phases
compare? Does the synthetic million keep up, or else half of it?** The five runs start together, each on machines of its own, which takes the same core-hours as one after another.

**None passed.** [The manual](../docs/multi-machine.md#figures) has the figures of bb6314f8, and [where the time goes](where-the-time-goes.md#the-final-code-bb6314f8) their phases.

| | 155b91b8, three runs | 626212cd | bb6314f8, three runs |
| --- | --- | --- | --- |
| p99 without a fault, s | 1.5, 2.9, 1.0 | 4.3 | 3.7, 5.3, 1.1 |
| Late renewals | 167, 362, 1,145 | 17,878 | 95,137, 1,825, 267 |
| Violations of P5 | 0 | 0 | 451, 1, 0 |
| Last lease, s | 13.9, 20.4, 13.4 | 12.1 | 22.6, 23.2, 24.8 |
| Memory a site, KiB | 55, 58, 56 | 55 | 63, 58, 59 |
| A start of all sites together | Ended | Collapsed | Ended in about 65 s |

The changes in between show **no gain in any target with real sites, and the last lease is worse in all three runs.** The runs did not alternate, and their hosts differed, so the table cannot
separate the code from the machines. Three things are suspect.

- **The return from the cut.** Resuming a session without a handshake took the last lease of 36,000 sites on one machine from 7.6 to 1.5 s. Here the returning site machines stalled for up to 3.1 s just then, and
  the backlogs took 40 s in place of 15. Ending the cut took longer too, because one command ended three.
- **Sites now wait for a late gateway.** In seed 12, one machine's three gateways lost about half of their CPU time to its host for at least 30 s. Their sites reconnected to the same gateways, and renewals stayed late for at least 100 s,
  with gaps of up to 98 s. Before, a late gateway lost its sites to the others, which had caused the [late renewals](late-renewals.md) of 155b91b8. So one failure may have been traded for a worse one.
- **Five runs at once may have been my mistake.** They had 603 cores, which can have shared hosts, and the site machines lost 11 to 16% of their time, against 5% at 626212cd. But the single run on 16 cores lost 17%.

The next step is to alternate 626212cd and the final code on the same machines, and to withhold one gateway machine's CPU time on purpose.
