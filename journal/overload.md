# Overload: false splits, collapse, and a gateway's cost

All local runs shared 32 cores with a load average of 50 to 110. Trust their counts and their side-by-side CPU times.

## Splits that did not exist

At 100,000 sites with tariffs, 390 lowerings were refused because "15,584 of 100,000 sites are out of contact". No site was.
A report echoes the Receipt of the previous one, so a healthy site's evidence is 2 to 4 s old, and it counts for 4.25 s.
A delay of d seconds anywhere between the node's socket and the verdict therefore fails (d - 0.25) / 2 of the fleet.
A tenth needs 0.45 s, and 15.5% is 0.56 s. That is derived from the code; the run's history was not kept. The check took
"has not passed yet" for "has failed".

| Option | Outcome |
| --- | --- |
| A longer age of evidence | It weakens E5. |
| A longer deadline | A lasting delay fails every later verdict too. |
| Probe always | Two more packets for each site, just when gateways are short of time. |
| Use the node's overdue flag as the failure | A site whose downlink is cut keeps reporting, so that cut is found seconds later. |
| Measure silence at each node's watermark | Built. |

Each node sends the time through which it has read its sockets, less its stalls of the last 6 s, because a stalled node sends
nothing to echo. A check passes as before, on evidence that is recent now. It fails only on silence at the watermark. In
between it waits, and gets a probe after 4.25 s. After 9.5 s the leader discards it, and answers `overloaded` with an unknown
outcome. That is no log entry, so a repetition can still be saved. A node that sends nothing for 3 s while others do is lost
and excuses nothing, so a cut that takes a node with it is refused after 3 s instead of 2 s. The split alarm uses the same rule.

The rebalance of that run of 250,000 sites was not slow. The API had refused its 250,000 weights, and the runner now sends
them in three requests. The expired shares that were replaced late in that run were not traced.

## Collapse

9,000 sites on one gateway, with 0.5 orders a second, need about 0.37 of a core on loopback. Two busy loops on its core
left it about 0.3. Each row is one run, and includes the changes above it.

| Build | Dropped datagrams | Wrong refusals | Late renewals | Sessions |
| --- | ---: | ---: | ---: | --- |
| 323a9ba | 119,883 | 3 | 3 | Not counted |
| Watermarks; retries back off; one answer for a site's waiting packets | 0; 0 | 0; 0 | 14; 8 | All lost in the second run |
| Envelopes alternate with reports once a packet has waited 0.5 s | 5,157; 0 | 0; 0 | 619; 0 | All lost; none lost |
| A write takes the site's waiting packets along | 8,793 | 0 | 84 | All lost |
| Prefetching, and an inbox within the connection | 0 | 0 | 0 | None lost |
| A full inbox is handled at once | 20,661; 0 | 0; 0 | 5,079; 0 | Most lost; none lost |

The runs that lost their sessions from the third row on got only 0.25, 0.23 and 0.15 of a core. Only the last run, with
0.28, had no violation; all others missed an order by seconds. So a gateway now survives about a quarter more load than it can serve, and not twice as much: when a Receipt
takes over 3 s, its site still leaves, and costs a handshake.

The first loop was in the datagram channel. A site retried four times at a fixed interval and then used TCP, so a delay of
1 s multiplied the packets by five, and then moved every site to the most costly path. One such gateway used 68 µs for each
site and second, and 41 µs in a run with the backoff. The price is that a blocked path takes 2.2 s to reach TCP, not 1.1 s.

Live readings are not shed. A dropped one returns as a backlog over TCP, which costs more than storing it.

## The leader's backlog

After the mass reconnect of a later run with 100,000 sites, orders reached only about 30,000 sites for 14 s. The others had
their Receipts on time, and got envelopes that cycled through their own setpoints of 2 s before. So the leader held them at
outdated statements. Planning had 55% of its lock. The following causes are from the code, and tests reproduce the last two:

| Cause | Change |
| --- | --- |
| Statuses took the lock once for each 8,000 records, and each time waited for a plan. | All waiting batches share one acquisition. An order then waits about 1 µs for each of their records. |
| A gateway that was late once counted as dead by the leader's own clock. That ended its stream, without which it could not serve again. | Only 3 s of silence, while other nodes' batches are processed, end a stream. |
| If every gateway was 0.6 s late, no site got an order. | Slow nodes serve while they hold more sites than the prompt ones. |

These changes were not run at that size.

## Cost

A gateway at 100,000 sites used 50 µs for each site and second. Sending took 11 µs, all in the kernel, and receiving 2 µs.
At 3.3 packets the floor's kernel time would be 14 µs, and its 3 µs of user time lack encryption, validation and readings.
So about 22 µs is the roofline of this protocol. The flat profile showed the rest: each first access to one of a site's dozen
objects was among the top lines.

| Change | Gain |
| --- | --- |
| Prefetch eight connections at a time, with dense lists of deadlines and a table in place of a map | User time of two gateways in one cluster, 7,500 sites each: 21.6, 28.4, 25.9 µs before; 17.5, 19.5, 22.0 µs after. Kernel time stayed at 17 to 19 µs, which on loopback includes the receiver. |
| Prefetch the bases and rows of status records | The leader's time for a record, 250,000 sites: 1.65, 1.44, 1.63 µs before; 0.98, 1.06, 1.01 µs after. |
| Copy the equal varints of a delta as bytes | A Grant and its Status, both ends: 8.5, 8.4, 8.6 µs before; 7.7, 7.9, 7.9 µs after. |

On separate machines at 100,000 sites, one run of 87c08ab then had 38 µs in the gateways, against 53 µs, and 79 µs in all.

Wrong guesses:

1. **The misses are in the TLB.** With its heap in huge pages, a gateway used 22.5 µs of user time beside 23.3 µs.
2. **The voter's feed waits for memory too.** Prefetching its watches changed nothing in `BenchmarkEntry`.
3. **A pooled inbox is cheap.** A burst emptied the pool, and its growth started a collection in the middle of the overload.
4. **One reading of the clock serves a whole read of the socket.** A packet that was handled during a long read could then be
   dated before its arrival, and its site was refused.

What is left is mostly the kernel's sending, so only fewer packets can gain much. Memory did not change. The two probe
intervals still grow with the fleet: they are budgets of packets a second, and no rule that ignores its size was as cheap.
