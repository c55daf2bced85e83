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

Both passed on their first attempt. The figures are in docs/multi-machine.md. Further observations:

- A replica's restart was followed by new terms in all four cases examined (for example 10 to 14), although the leader stayed the same.
- When the leader's machine vanished, orders were delivered within 652 ms, but the slowest site applied one after 4.2 s.
- With 10 ms between zones, a read (median 69 ms) is slower than an order's delivery (60 ms).
- At 100,000 sites, the rebalance with the leader crash took 23 s, and the median delivery in its first 12 s was 801 ms.
- Convergence and read-back took about 45 s for 4,000 sites, 16 at a time, and 202 s for 100,000, 256 at a time. Sites keep
  recording meanwhile, so that wait is more than half of the checked interval. I tried to spread the read-back over the
  voters, and dropped it unmeasured: every node forwards reads to the leader.
- For the same reason the replaced replica's telemetry store was not read back. The run shows only that it reported itself caught up.
