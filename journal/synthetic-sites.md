# Synthetic sites

32 cores cannot run 250,000 site processes beside the center: a real site costs about 100 µs of CPU a second and 200 KiB. The voters'
limits at that size were therefore known only from runs on many machines.

## What a synthetic site keeps

| Option | For | Against |
| --- | --- | --- |
| An ideal battery that writes statuses straight into the gateway's outbox | A prototype took 6 to 7 cores at 250,000 sites, of which the voters took about 4. | It has no session, lapse, confirmation, backlog or recharge, and is a second model of the site that each change of the protocol outdates. A check of its floors cannot fail. |
| The real controller, dialer and session, on a link in memory | Every change of a site or a session is in the benchmark at once. | Its gateways cost several times as much. |
| The same with a history of each site | Every check applies. | About 700 B a site and second: 16 GB for 90 s at 250,000 sites. Not built. |

The second is built. The gateway gets one hook, which replaces its site listener.

My estimate for it was 20 µs, and the first version took 54 µs at 0.35 orders a second. The profile was flat: the datagram channel and the codec 37%, the
controller 22%, reading the clock 7%.

## Making it cheaper

15,000 sites behind one gateway, with the reference link and 9 orders in 12 s. Each row adds its change to the one before. All five ran once, side by side on an overloaded
machine, so differences below 10% mean nothing.

| Change | Cores of the gateway | Longest lag |
| --- | --- | --- |
| None | 0.93 | 1.6 s |
| One read of the clock for 8 events | 0.93 | 1.4 s |
| Sites that are adjacent in memory report together | 0.76 | 0.7 s |
| Huge pages | 0.74 | 0.6 s |
| No datagram channel, and no loss | 0.52 | 0.5 s |

The benchmarks use the last row. 250,000 such sites without an order took 4 cores, or 16 µs each. The order of the reports affects only the gateway's
own memory: the sites are shuffled before, so the leader still meets their indexes at random.

One cost was my mistake. A gateway with 20,800 sites is above the capacity that its open-file limit gives it, so the balancer searched all sessions for one to move, ten
times a second. That was 5% of all CPU time.

## Checks on sums

Sites that all events treat alike form a cohort, and each gateway records the changes of its cohorts' sums. The tracking check takes a cohort for one site, so settling has the
same definition and code as for real sites. A change of power is written at the end of its batch of events, which errs on the late side.

Floors and renewals cannot be summed, so the gateway checks the floors, and records each gap of 9 s or more between two renewals. Only the checker knows the faults, so it judges those gaps.

## Why only in a test build

These sites open sessions without a certificate. The build tag changes one constant, so every build compiles and lints all of the code, and the linker drops it from a release.

## What the first runs found

At first, 250,000 sites started at 24,000 a second. On starved cores the leader then fell behind its statuses, took the gateways for stalled, and spent 63% of its time in
dispatch under its lock. In one run it granted no lease for 150 s, and did not recover. A start at a third of that rate only hid the
[causes](leader-overload.md), and the two runs below had it.

Two single runs of 250,000 sites followed, on 16 cores of an overloaded machine:

| Run | Result |
| --- | --- |
| The mixed load for 30 s, at 92d4a28b | No violation. Settling p50 166 ms, and 382 ms at worst of 25, with a lag of the sites of up to 214 ms. The voters took 2.8 cores and 5.1 GB. 1,906 reads of the fleet timed out. |
| With faults, at ba13d619 | The worst order took 1.7 s through the leader's freeze, and 6.0 s through its crash. The center fell behind in the rebalance, which never showed as half done, so the cut and the second crash did not fire. All leases ended, 578,603 renewals were late, and the fleet was off target for 35 s. |

The benchmarks with tariffs, and those of 1,000,000 sites, had not been run by then.

## On 32 idle cores

`synthetic-faults-250000.yaml` on 32 virtual EPYC cores with 128 GiB, with the output in memory. The first two runs were on one machine, and the other three on another.
cb530c16 precedes the changes for an [overloaded leader](leader-overload.md). All five passed, with no late renewal, false split or failed read.

| Commit | Settling p50; p99, ms | Worst order: no fault; freeze; crash; three failures, ms | Last lease after the cut, ms | Longest lag, ms |
| --- | --- | --- | --- | --- |
| cb530c16 | 187; 1,250 | 397; 1,404; 1,250; 538 | 3,722 | 152 |
| cb530c16 | 192; 1,559 | 564; 1,559; 916; **2,804** | 3,731 | 150 |
| cb530c16 | 194; 2,359 | 411; **2,818**; 1,033; 567 | 3,716 | 229 |
| ceddbc1c | 188; 1,184 | 422; 1,642; 1,029; 490 | 3,725 | 139 |
| ceddbc1c | 195; 2,033 | 735; **2,033**; 1,671; **2,552** | 3,786 | 254 |

Three of the five runs had an order over the target of 2 s, and these runs show no difference between the commits. No slow order was traced. The two in the three failures lay in the
windows of both the rebalance and the leader's crash, in which the fleet was off target for at most 0.47 s at a time.

### A million sites

One run of `synthetic-1000000.yaml` at ceddbc1c never reached its load. The runner began to start the sites after 53 s, and that step ended at its timeout of 5 minutes with
`overloaded: wait for other reads of the whole fleet`. The number of sites with a lease was not recorded.

| Time in the run | Busy cores of 32 | Available memory, GiB | Largest process, GiB |
| --- | --- | --- | --- |
| 51 s, before the sites | 8 | 112 | 4.5 |
| 84 s | 31 | 80 | 6.8 |
| 151 s | 31 | 51 | 9.2 |
| 254 s | 31 | 24 | 10.0 |
| 348 s | 31 | 10 | 12.2 |

The cores were saturated from 151 s on, and memory still grew at the end. The nodes logged a lost node 6 times, a round proposed by a former leader twice, and 45 retries for lack of a telemetry leader.
The sites share the center's cores, and no profile was taken, so the run does not show whether a center with its own 64 cores would start.
