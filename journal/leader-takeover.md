# The first seconds of a new leader

## Problem

With 250,000 real sites, the worst order through a leader's crash took 2.7 to 6.6 s. The benchmarks of its steps add up to 0.5 s.

## Timeline

These are 250,000 **synthetic** sites under the mixed load, with each voter on three cores of a busy machine whose host withheld about 20% of the CPU time. Times are in s from the start of the election.
Each column has a freeze and two crashes of one run.

| | Floor | Before | After |
| --- | --- | --- | --- |
| The leader has applied an entry of its term | 0.06 | 0.08, 0.07, 0.09 | 0.16, 0.06, 0.14 |
| It has all statuses | 0.2 | 0.95, 0.72, 1.25 | 0.43, 0.57, 0.65 |
| It has planned the first order | 0.3 | 1.65, 1.25, 2.11 | 0.74, 0.86, 0.91 |
| It has applied that | 0.35 | 1.82, 1.38, 2.47 | 0.82, 0.94, 0.97 |

The floor is three round trips, one for the request, 1.4 µs a site on three cores, and a commit. Before, the new leader allocated 800 MB in 2 s, and its live heap grew from 0.95 to 1.65 GB.
That took three collections and 250,000 page faults. Statuses and the plan had under half of its CPU time. The rest went to collections, the reads that had waited, the first reserve task and the audit log.

## Changes

| Change | Cause |
| --- | --- |
| A new leader of 50,000 sites or more sheds reads and reserve changes, and starts no periodic job, until 200 ms after its first plan | Go has no priorities |
| Its heap may double before the next collection | It grew by 70%, against a limit of 20% |
| The limit of the heap falls only right after a collection | My first version lowered it after 2 s. The heap was then above it, and a plan held the lock for 430 ms during the collection. |
| One buffer holds the decoded statuses | A pool with one for each chunk held 200 MB |
| A voter without the telemetry log campaigns last | In all three real runs, one won the last election and resigned 0.2 s later, so every gateway sent its statuses twice |
| A deposed leader keeps its streams for 0.5 s | In two real runs a restarted voter forced an election, which the same leader won. Its next order took 0.8 s. |
| After a recent false alarm, followers still ask for the statuses once the leader has been silent for 600 ms | They did not ask at all for a minute |

Each change was not measured by itself. The column "After" precedes the third row. Two later runs of `synthetic-faults-250000.yaml`, shortened to 85 s, had these worst orders. The run before the changes
had 2.9 and 5.7 s, but its gateways were starved, so it is no fair comparison.

| s | Target | First run | Second run |
| --- | --- | --- | --- |
| Freeze | 2 | 1.6 | **2.3** |
| Crash | 2 | 1.1 | 0.9 |
| Three failures | 2 | **3.5** | **12.7** |

In both, an order was sent about 0.1 s before the crash and the cut. In the second, the fleet then stayed off its target until the region's leases ended.

## A million sites

A late leader of a million synthetic sites did not recover. These parts of that collapse are fixed. None was measured by itself at that size.

| Cause | Change |
| --- | --- |
| Each site with a late status had a timer of 500 ms, and lease rounds took 30% of the lock while renewing almost nothing | The timer grows to 5 s at a million sites |
| Plans took the lock between any two groups of statuses, so those stayed late | While they are over 400 ms late, scans pause for half that delay. Orders do not. |
| The log refused an entry of 25 MB, and the leader started over | A lease round examines at most a fifth of a large fleet |
| It still refused entries of 20 and 21 MB in the next run, which can only have been dispatch rounds | Such a round saves the timetables that fit in 12 MiB, and corrections complete it |
| A starved leader handed over after 2 s, and its successor never caught up | The overload must last for 8 s at a million sites. The successor's own limit was the [storing of statuses](million-sites.md). |

## A standby

After a crash, the statuses took longer than the election and the first plan together. [Streaming them to every follower](succession.md) had been rejected for a fifth of the center's CPU time,
but with real sites the leader's statuses take only 0.29 cores. So one follower now receives them: that with the lowest ID, which campaigns first. It starts 3 s after it gets the role, so that the transfer
does not compete with a failover. It keeps the role until a returning voter has replayed its log and has the statuses. A winner with a longer log collects them as before.

`synthetic-failover-250000.yaml`, shortened to a freeze and two crashes, ran with 250,000 **synthetic** sites. The voters shared six cores, two clusters ran at a time, and each variant ran three times.
Times are in ms from the fault. Invalid runs, whose sites stalled, are in parentheses. In four of the six pairs the host withheld 60 to 195 core-seconds.

| | Before | The standby alone | With the [second feed](second-feed.md) at a follower | With it at the leader |
| --- | --- | --- | --- | --- |
| Crash: the first plan starts | 523, 642; (688, 877; 655, 923) | 119, 173; 351, 315; (205, 171) | 121, 121; 262, 173; 889, 367 | 122, 113; 298, 135; 119, 227 |
| Crash: worst order | 890, 1,260; (four of 18 to 33 s) | 485, 632; 820, 844; (678, 688) | 483, 571; 768, 661; **1,449, 1,602** | **5,269**, 681; 672, 855; 555, 996 |
| Freeze: the first plan starts | 1,147; (1,322; 1,394) | 878; 892; (888) | 884; 896; 922 | 940; 885; 889 |
| Freeze: worst order | 1,500; (5,121; 2,791) | 1,214; **1,578**; (4,348) | 1,326; 1,497; **1,909** | **1,888**; 1,363; **1,510** |
| Center's cores | 9.2 | 9.6; 9.5 | 9.6; 10.1; 10.3 | 10.5; 9.8; 9.7 |

The two invalid runs before the change had starved gateways, as [other runs](where-the-time-goes.md) had with it. In the run with 5,269 ms, the last gateway had the order after 748 ms, and the sites lagged by up to 1.1 s.
The standby costs about 0.35 cores. These runs precede the [shorter timeout](frozen-leader.md#large-fleets).

| Phase of a crash, in the quietest run | Ends, ms |
| --- | --- |
| The election, and the first entry of the term. The client's retry already waits at the winner. | 121 |
| The first plan, which describes every site | 246, 274 |
| The order's round is proposed | 276, 343 |
| Applied | 306, 370 |
| The last gateway has it | 330, 403 |
| Settled | 483, 571 |

**What stands in the way.** The first plan takes 125 ms at best, about 220 typically, and took up to 970 on a starved host. It allocates 143 MB, and its profile is flat. A standby could keep the planner's inputs current too,
but the rules for returning sites and unacknowledged envelopes rely on a planner that starts empty, so that was not built. The new leader also started at up to 400 ms, and once at 890, in place of 120. That was not traced.
A likely cause is that the kernel frees a killed process's memory before it closes its connections.

## Before the standby

The statuses and the first plan take 0.7 s against a floor of 0.25 s. Decoding takes about 0.6 core-seconds, and the plan 0.45, both with about 100,000 page faults of 4 µs. Followers could hold that memory
ready, for about 1 KiB a site each, which would save about 0.1 s. After a freeze, the 0.8 s of detection come first.
