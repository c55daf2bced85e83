# Runs on separate machines

## Design

One machine cannot show a lost fsync, a stepped kernel clock, TCP's behavior in a cut, or a machine that vanishes.

| Question | Rejected (reasoned only) | Chosen |
| --- | --- | --- |
| Who starts processes and faults? | A controller with an agent on each machine. Its channel is cut with the sites, and it is a remote-execution service to secure. | The tester's own tooling. Four marks give each fault an outer and an inner interval, which the checker already had. |
| When does churn start? | A wall-clock time, which must be guessed and may be stepped. | Each machine reads the commitment's confirmation from the API. |
| Who kills the leader mid-rebalance? | An external command takes 0.3 to 1 s; the trigger fired about 0.2 s after the request. | The leader's own supervisor, with the leader resolved when the trigger is armed. |
| Where are site keys made? | In the bundle: 200,000 files on every machine. | On each machine, from the test authority. The bundle is 185 KiB. |
| How is history gathered? | Streaming, which competes with the measured traffic. | One compressed upload after the run. |

## Rehearsal: 400 sites, 10 machines, one core for each replica (27a0ec1)

It found three defects.

1. **The relay refused host names**, so the 26 sites with churn never connected. It now accepts names and IPv6.
2. **398 violations of P5.** The replicas' clocks went an hour ahead and back, and 50 s later all replicas lost power.
   Until a site reconnected, its 76 s old readings were shown as 1 ms old: without a live status, staleness came from
   calendar time. The assumptions had listed this as an exception. Saving the sum of backward steps in the log would
   miss a step while the center is down. Refusing the read would hide a cut site's history. The age is now
   shown as unknown until the site reports (63d4b1a). The exception remains for readings from before a site's own reboot.
3. **A handshake storm.** After the power loss every waiting request opened its own TLS connection: 80 connections for
   80 requests in a test. Reads in that window had a median of 14.4 s, and 1,069 failed in the run. The client now opens at
   most four connections to a node (06be423). The next run had a median of 0.4 s and no failure, but also eight times the
   cores, so the gain of the fix alone was not measured.

The replicas' single cores were 86 to 100% busy, about half of it in the tunnels. That run's latencies mean little.

## 4,000 and 100,000 sites

Both passed on their first attempt. The figures for 4,000 sites are below. The 100,000 sites (71446c0) had
5 replicas of 8 cores and 32 gateways of 3 cores, and used 16.3 of them. Median delivery was 211 ms, and the worst was 1,562 ms in
the cut and 2,973 ms in the leader crash. scale-limits.md has the runs on 24 cores. Further observations:

- A replica's restart was followed by new terms in all four cases examined (for example 10 to 14), although the leader stayed the same.
- When the leader's machine vanished, orders were delivered within 652 ms, but the slowest site applied one after 4.2 s.
- With 10 ms between zones, a read (median 69 ms) is slower than an order's delivery (60 ms).
- At 100,000 sites, the rebalance with the leader crash took 23 s, and the median delivery in its first 12 s was 801 ms.
- Convergence and read-back took about 45 s for 4,000 sites, 16 at a time, and 202 s for 100,000, 256 at a time. Sites keep
  recording meanwhile, so that wait is more than half of the checked interval. I tried to spread the read-back over the
  voters, and dropped it unmeasured: every node forwards reads to the leader.
- For the same reason the replaced replica's telemetry store was not read back. The run shows only that it reported itself caught up.

## 1,000 machines (2bfc61d)

The run passed on its first attempt. The commands that started and ended the cut took 39 s and 20 s at this size, so the marks
were far apart: the cut could have lasted from 21 s to 164 s, and obliged the system from 65 s to 131 s. By the histories and the
logs it lasted from 42 s to about 149 s.

The worst delivery was 3.7 s, although no site took more than 481 ms to apply an order. My guess was this network's delay of a first
packet between two machines. It was wrong. The fleet's power after each order shows the cause:

| Time | Order | Power one second later, or at the next order |
| --- | --- | --- |
| 41.7 s | 234 MW | 234 MW |
| 42.2 s | -314 MW | -314 MW |
| 42.6 s | 423 MW | 370 MW |
| 46.0 s | -223 MW | -276 MW |
| 54.4 s | 295 MW | 242 MW |
| 65.8 s | 446 MW | 426 MW |
| 67.8 s | -177 MW | -180 MW |

Of the 1,200 sites of the north, 1,199 had a negative setpoint when their leases ended, so the order of 42.2 s reached them. The
constant error of 53 MW is that order's step at about 390 sites. I infer that their acknowledgements were lost; the center's view is
not in the history. It then counted them at the setpoint before. This is the exception to "almost always" in
silent-site-dispatch.md, and no message can resolve it. Most orders in those 26 s were replaced without ever being delivered, so the
3.7 s understates the effect. A meter at the grid connection of the fleet, or half of the unacknowledged step as the estimate, would
reduce the error. Neither was built; the second adds an error to the common case, in which the envelope is the lost message.

## False alarms (7335358)

I expected 16 busy loops on 4 cores to cause elections. The term stayed at 4 for all six minutes, and no node reported another as
lost. The figures are in docs/multi-machine.md. A site that dispatch counts as unresponsive for a moment leaves no record, so those
false alarms were not counted. The telemetry log's elections are not logged either.

## Figures before datagrams, without packet loss

All runs used virtual machines. Their traffic crosses software tunnels that use the machines' own cores, and their
processors can differ by a factor of 2, so latencies will differ on a physical network. Each column is one run.

| | `multi-machine.yaml` at 0d05918 | `multi-machine-1000.yaml` at 2bfc61d | `multi-machine-100k.yaml` at e4d9639 |
| --- | --- | --- | --- |
| Machines | 46 | 1,000 | 116 |
| Replicas | 5 × 8 cores in three zones, 10 ms apart | the same | 3 × 4 cores in one zone |
| Gateways | none | none | 12 × 1 core |
| Sites | 4,000 processes on 40 × 2 cores | 4,000 processes on 994 × 1 core | 100,000 in 100 processes on 100 × 2 cores |
| Violations; undecided intervals | 0; 0 | 0; 0 | 0; 0 |
| Commitment; least leased; least proven reserve | 600; 621.5; 801.1 MWh | 600; 618.4; 801.3 MWh | 15,000; 15,450; 19,891 MWh |
| Readings; lost; duplicated | 678,183; 0; 0 | 433,120; 0; 0 | 11,193,107; 0; 0 |
| Lowerings that P4 forbade, all refused | 1,361 | 1,083 | 787 |
| Longest time to fallback | 27.7 s | 27.7 s | 27.7 s |
| Reconnect: leases; backlogs | 1.0 s; 1.1 s | 1.2 s; 1.3 s | 4.9 s; 4.8 s |
| Median clock error bound | 1.2 ms | 1.1 ms | 1.2 ms |
| Center CPU | 3.2 cores | 2.8 cores | 8.5 cores |
| Median delivery | 60 ms | 89 ms | 352 ms |

| Worst delivery in the window of | 46 machines | 1,000 machines |
| --- | --- | --- |
| Regional cut and mass reconnect | 534 ms | 3,686 ms |
| Leader crash in a rebalance | 181 ms | 342 ms |
| Clock steps of one hour, and back | 154 ms | |
| Power loss on two replicas, the leader included | 1,058 ms | |
| Power loss on all replicas for 7 s | 9,383 ms | |
| The leader's machine destroyed and replaced | 652 ms | |

On 1,000 machines the cut began just after the north had applied an order. The center cannot tell a lost acknowledgement
from a lost envelope, and the fleet's power was up to 53 MW below its orders for 26 s. That commit had no
setpoint timeout.

`verify` takes under 10 s on 8 cores for 4,000 sites. For 100,000 sites allow 150 s and a machine with 32 GiB.

### 100,000 sites on 24 cores

`taskset` confined each node to its cores, on a larger machine whose other cores could run the tunnel. The open-file limit
was 20,000. Each cell has the run above, then two runs of its first 55 s, which read no telemetry back. The steady window has 18 orders,
so its delivery p99 is its worst order.

| | Target | Measured | Met |
| --- | --- | --- | --- |
| Steady apply p50 | | 202; 193; 194 ms | |
| Steady apply p99 | 300 ms | 586; 515; 443 ms | No |
| Steady delivery p99 | 1 s | 880; 731; 482 ms | Yes |
| Steady reserve change p99 | | 1.6; 1.5; 1.5 s | |
| Worst delivery, leader killed | 3 s | 1,362; 570; 534 ms | Yes |
| Worst apply, leader killed | | 2,060; 1,363; 1,384 ms | |
| Worst delivery, leader killed in a rebalance | 3 s | 1,748 ms | Yes |
| Worst delivery, 30,000 sites cut off and reconnected | | 1,235 ms | |
| Renewals that the other sites missed | 0 | 0 | Yes |
| Summed resident memory of all nodes, for each site: steady | 64 KiB | 57; 56; 57 KiB | Yes |
| The same: peak during the faults, and after them | 64 KiB | 69 and 63 KiB | Not at the peak |

- **Latency** is limited by one machine's packet rate. A node needs about 220 ms for its 6,700 sites on this network, and an order
  that meets a probe or another order waits for it. The send window keeps packet loss at 0.02%.
- **Memory** is two TLS connections for each site, the fleet's state on each of 15 nodes, and the voters' telemetry. From 50,000 sites
  a node runs with `GOGC=40`, unless you set `GOGC`.

The journal has the [profiles](scale-limits.md) and the options tried for [latency](fan-out-window.md) and [memory](center-memory.md).

### Beyond 100,000 sites

These runs had the same 24 cores, about 60 s of load and no send window. They are unverified: no telemetry was read back, and the history of
the largest was not checked. The other two had no violation of P1 to P5.

| Sites; nodes | Sites on each node | Center CPU | Apply p99 | Result |
| --- | --- | --- | --- | --- |
| 100,000; 9 | 11,100 | 7.2 cores | 5.6 s | With one leader kill: 4,346 late renewals, 276 unjustified refusals, and some sites in fallback |
| 200,000; 15 | 13,300 | 11.9 cores | 4.8 s | Without a fault: 27,461 late renewals (1.1%), 74 unjustified refusals, and no fallback |
| 280,000; 15 | 18,700, of which 18,000 are accepted | | | Without a fault: false elections, and leases fell from 268,205 to 182,062. 40 s after the load there were 252,204. |

The packet rate of one machine breaks first, between 6,700 and 11,100 sites on a node on this network. The open-file limit is
next. The size at which the 24 cores themselves are the limit was not reached.

### False alarms

`multi-machine-slow-network.yaml` at 7335358 had no violation: 4,000 sites, 3 replicas of 4 cores that are 30 ms apart, and
150 ms with 1% packet loss each way to the sites. Each row is two minutes. Elections are those of the control log.

| Busy loops on each replica's machine | Elections | Takeovers | Fallbacks | Refused changes | Apply p99 | Delivery p50; worst |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 0 | 0 | 0 | 0 | 356 ms | 305; 763 ms |
| 4 | 0 | 0 | 0 | 0 | 379 ms | 320; 912 ms |
| 16 | 0 | 0 | 0 | 0 | 390 ms | 334; 829 ms |

## On the reference link, with datagrams

The figures are in docs/multi-machine.md. The runs on 26 and on 1,000 machines passed at their first attempt. The first used
`multi-machine.yaml` with the `network` line of `multi-machine-1000.yaml`. The build for 100,000 sites lacked one line of 45a6fd8, the
immediate repetition of records to a restarted voter. The operator's machine had no added delay and was never cut off, which kept the clock
error below 3 ms. The MTU was 1,500 bytes.

- On 1,000 machines the marks enclose 18 to 136 s, because the commands that cut and heal take long at that size. 3.8 s near the cut's
  start were excused as `receipt_in_transit`.
- The report puts a rebalance's last share change 37 s after the request on 1,000 machines, and 223 s on 26. Both are the end of the
  run. I did not find out whether churn delays the rebalance or the figure counts later changes.
