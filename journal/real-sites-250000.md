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

I replaced that machine and gave each three gateways two cores, 23 in all. [The manual](../docs/multi-machine.md#figures) has the runs with seeds 12 and 13. Both kept P1 to P6, and both failed.

- The first late renewals of seed 12 were in one process, at the time of the run's last stall of a site process. Others, at 429 s, had no such stall. None is traced, and neither are the
  violations of seed 13. Renewals have been [in the order of the sites' indexes](million-sites.md#renewals) since before the second run, which had no late one.
- The second run had more cores, fewer gateways and older code, and did better in most rows. So these runs do not show that the changes between them gained anything.
- Memory rose from 49 to 55 and 58 KiB. Five more gateways and the heap's adaptive headroom are the suspects; the voters alone rose from 7.8 to 8.8 and 9.3 GB.
- The median of about 260 ms explains part of the tail: orders arrive at random, and one that has not settled runs on into the next.
- The histories, 5 GB each, were too large to keep. A report should list its slowest orders and its stalls with their times, so that the two can be compared.
