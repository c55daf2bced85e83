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

Both passed on their first attempt. The figures for 4,000 sites are in docs/multi-machine.md. The 100,000 sites (71446c0) had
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
