# The leader under overload

Two runs with [synthetic sites](synthetic-sites.md) did not recover. A cold start of 250,000 sites granted no lease for 150 s, and in a rebalance
of that fleet every lease ended. After the [bounded rounds](leader-lock.md), neither recurred on 16 free cores. Both still did with a small fleet on
two busy cores, where I traced each hold of the lock. The original runs were not profiled.

## Causes

Statuses that reach the leader over 2 s late make their sites unreachable (L6). Three mechanisms then made each round longer, and so the statuses later.

| Cause | Evidence | Change |
| --- | --- | --- |
| **Dispatch was quadratic in the silent sites.** A statement can name a recharge that is hours away, at a different time for each site. Each needed its own element in two sorted slices: the region's `powerSum` and the timers. | `memmove` in `powerSum.add` and `siteTimers.start` was 60% of the planner's profile. | Dispatch counts only the next minute of a statement. The sweep adds a later change in time. |
| **Statuses had a fixed budget for each turn of the lock**, 16 chunks or 4,096 records. 250,000 sites then need a turn every 20 ms. | The delay of the inbox grew to 19 s, while storing held the lock for under 10% of the time. | Late batches get a hold of a quarter of their delay, for up to 1 MiB of chunks. |
| **Late records saved a statement for every site**, and a saved statement makes the next renewal due at once, outside the slices. | 30,000 sites caused 44,000 renewals and 34,000 statements in one second. | A site that its node has not timed out is judged at that node's watermark. |

## Each change by itself

`BenchmarkSilentFleet`, one dispatch round for 250,000 silent sites, took 97 s before the first change and 0.2 s after it. The machine was overloaded, so only the order of magnitude counts.

The following are single cold starts behind eight gateways, at 16,000 sites a second. All 11 nodes shared two cores with other work, and each run had 75 s.

| Changes | 30,000 sites: all leased after; longest delay of the inbox | 60,000 sites |
| --- | --- | --- |
| None | 11 s; 3.0 s | None leased, and the inbox 19 s late |
| Longer holds | 11 s | 18,251 leased |
| Also the horizon of a minute | 10 s; 1.2 s | None leased at the end, although all were reachable |
| Also no statements for late records | Not run | All leased after 37 s |

So no single change sufficed on those cores. Synthetic sites start at their full rate again. On 16 free cores, 250,000 of them had their leases, and the
commitment its shares, after 31 to 38 s without these changes and 32 to 34 s with them, including the registration (three runs each). So the changes gain nothing until the leader is starved.

## The rebalance

My first guess was that its share changes were the overload. They were not: in the small fleet, the leader fell behind before the first share was saved.

- **It could end without moving anything.** A new leader with an open order takes all charge for sold until its first reservation. A rebalance then found nothing to raise,
  and finished with 0 of 250,000 changes saved. It now waits for the reservation.
- **Slices of share changes were rejected** (the commit "Save the share changes of a large rebalance in slices"). Each round saved at most a tenth of the fleet, the largest changes first.
  Each slice of lowerings needs its own contact check, about 6 s at 250,000 sites. In three alternating runs, the final rebalance and convergence took 20 to 31 s without slices, and had not ended after 45 s with them.
  The longest apply and publication did not shrink: an entry with all 250,000 shares took at most about 150 ms for both.
- **An entry of 100,000 weights is still one step.** `BenchmarkRebalanceEntry` gives 42 ms to encode it, 169 ms to decode it, and 187 ms to apply it under the lock, mostly for JSON. An order can wait for all three.
  [Packed weights](leader-passes.md) have since cut that to 40%. Smaller entries would need a change that spans several of them, with one result and one audit record. That is not built.

## The three failures at 250,000 sites

Single runs of `synthetic-faults-250000.yaml`, on 16 cores of a busy machine. Both passed, with no late renewal and no false split.

| | Settling p50; p99, ms | Worst order: freeze; crash; cut, ms | Last lease after the cut |
| --- | --- | --- | --- |
| Bounded rounds alone, with the slow start | 215; 1,550 | 1,309; 1,086; 1,763 | 3.8 s |
| With these changes, the fast start and the rejected slices | 210; 2,093 | 1,599; 1,178; 2,255 | 3.8 s |

A third run, of the final code, **failed**. A test suite shared its cores, the center got 8 of them, and all site processes stalled for up to 3.8 s. It had 437,178 late renewals, 669 false splits,
and no convergence. So a starved center under the mixed load still does not recover. Its trace shows the next queue: for seconds at a time, entries waited for the lock 90% of the time, and no lease round was applied.
Each reserve change is an entry of its own, and each entry takes one turn of the lock, which the longer holds of statuses make rarer. Applying all committed entries in one turn is the next thing to try.

## Starved cores under the mixed load

`benchmarks/run-starved` starts a synthetic fleet, and then takes cores away. With 60,000 sites and all six nodes on two cores, I traced each hold of the lock and profiled the leader.

| Cause | Evidence | Change |
| --- | --- | --- |
| Each entry took a turn of the lock. | The applier of a deposed leader was over 20 s behind, and the watchdog started an election every 10 s. | Entries that commit together share a hold, up to a dispatch round or a large entry. |
| Repeated requests took the leader's cores. | A client sends a slow request to all three voters, and repeats refusals. HTTP took over half of the leader's CPU, planning 5%, and 10,000 goroutines ran. | Each node queues reads and reserve changes before it authenticates them with a majority. The leader's batches tell the other nodes to do so. |
| A contact check had a fixed deadline. | By the code, a probe that left 2 s late failed every site. | A site whose node or leader was late since the request fails no check. |
| An overloaded gateway delays every leg of a round trip. | With gateways 2 to 5 s late, up to 32% of the sites were out of contact at their watermarks. | Such sites make no split for a minute. They still give no evidence. |
| Synthetic gateways hid their lag. | They passed their progress to `DetectTimeouts` continuously, and a real gateway only when it has caught up. | They do the same. |

These are single runs, five at a time on separate cores of a 32-core machine whose host was contended. "After" lacks the fourth change. No change was measured by itself.

| Synthetic sites; cores | Before: late renewals; false splits; last term | After |
| --- | --- | --- |
| 100,000; voters on 2, gateways on 4 | 103,700; 0; 8 | 0; 0; 4 |
| 40,000; voters on 1, gateways on 2 | 50,089; 333; 14 | 30,345; 0; 4 |
| 100,000; all on 4 | 186,289; 0; 6 | 130,798; 116; 4 |
| 60,000; all on 3 | 94,280; 285; 7 | 196,603; 191; 4 |
| 250,000; all on 8 | No result in 170 s | 299,310; 137; 3 |

In the last four rows, the gateways ran their sites up to 2 to 7 s late. No shedding cures that: a status that is 6 s old renews no lease (L6). With the fourth change, 18 further runs [had no false split](leader-passes.md#together), and in six of them the gateways ran over 3 s late.

**Wrong guesses.** Applying entries together did not suffice: 79,305 renewals were still late at 40,000 sites with the voters on one core. Shedding in the leader's handlers left 70,581,
because each attempt had by then paid for its forwarding and its read index, and the whole queue passed at once when the overload ended. A prompt refusal was not tried: the Go client repeats up to 1,500 attempts a second for each kind of request.

## Two false alarms with 250,000 real sites

| Alarm | Cause | Change |
| --- | --- | --- |
| A thawed leader logged a split of 241,469 sites, 1.8 s after it knew that it was a follower. | Its read had waited for a view across the change. A follower's records are old, and have no watermarks. | A read of the fleet fails with `no_quorum` unless its view is of the term in which it began. |
| A true split ended for 2 s while its region returned. | The reconnects made the gateways late, and that excused sites that had been silent for 50 s. | A delay excuses only a silence that began at most 8 s before it. |
