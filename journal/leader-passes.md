# The leader's passes over the fleet

**Problem.** At 250,000 sites a reserve change had a p99 of 5.5 to 9 s, and a fleet status took over a second. In the first run with real sites, 22% of the reads failed.

## Causes and changes

The times of single steps are for 250,000 sites on a busy Xeon, from one run of the named benchmark unless several are listed.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| A page of readings held one of four slots while it waited about 100 ms for the telemetry log. That serves about 40 of the load's 67 a second, so most timed out, and their repetitions kept 3,000 goroutines waiting. | Pages of up to 1,000 readings have 64 slots. | | |
| Each view copied all statuses, 136 MB. | It copies those whose revision has changed. `BenchmarkPassesOver250000Sites` changes a tenth. | 68 ms | 9 ms |
| The status visited each site for the fleet, for its region, and for its offer. | One visit, and the fleet is the sum of the regions. The times include the copy. | 332 ms | 81 ms |
| A verdict on lowerings paused for nine times its duration, which included the copy. | The pause is at most 200 ms, or the verdict's own duration. | Up to 2 s | |
| A verdict searched all pending checks for each site. | Without a probe, it skips those younger than 3.4 s. `BenchmarkVerdict`, three alternating runs. The runs below precede this change. | 49 to 55 ms | 32 to 33 ms |
| A lowering that had waited 4.25 s probed the fleet, although reports need 4.0 s and a verdict. | The probe follows after 5.5 s. | | |
| A verdict that had waited 250 ms for the lock was repeated under it. | Above 66,000 sites it is discarded, and the next one needs evidence that lasts a second longer. | | |
| A waiting schedule listed all unanswered sites under the lock, every 25 ms. | The poll stops at the first such site. `BenchmarkWaitingSchedule` | 5.7 ms | 14 ns |
| A schedule waited for an echo, which takes two reports. | Above 66,000 sites, a report that was sent after the request suffices. These are the timeouts. | 4.25 s | 2.6 s |
| In a cut of 75,000 sites, the standby tracker visited each of them after every lease round, for a fifth of the lock's time. | From 10,000 such sites on, it samples the leased reserve once in 3 µs for each, so a report's minimum can miss a dip of 225 ms in that cut. Deficits are still seen after every entry. `BenchmarkObserveLargeCut`, three alternating runs | 2.4 to 2.7 ms | 0.5 ms |
| A rebalance held 100,000 weights as JSON objects. | From 1,000 weights on they are one packed string. `BenchmarkRebalanceEntry`, three alternating runs: encode | 34 to 37 ms | 14 to 16 ms |
| | Decode | 151 to 164 ms | 42 to 46 ms |
| | Apply | 157 to 169 ms | 82 to 92 ms |

## Together

`benchmarks/run-starved` with **synthetic** sites, three alternating runs on an idle 32-core EPYC machine. "Before" is 1c466407. "After" adds only these changes, without the tracker's, and with shedding from 400 ms instead of 200.
The rebalance sends its weights in requests of 100,000. No run had a false split.

| | Before | After |
| --- | --- | --- |
| **250,000 sites on 16 cores** | | |
| Reserve change, p50 in ms | 1,560; 1,133; 1,195 | 142; 121; 204 |
| Reserve change, p99 in ms | 7,060; 5,730; 5,524 | 4,513; 4,421; 4,608 |
| Fleet status, p50 in ms | 1,648; 1,216; 1,302 | 828; 848; 813 |
| Any read, p99 in ms | 3,581; 2,409; 3,019 | 1,517; 1,515; 1,493 |
| Worst settling in ms | 1,140; 502; 566 | 725; 673; **1,076** |
| Voters, cores | 3.93; 3.70; 3.80 | 3.53; 3.58; 3.59 |
| **100,000 sites, voters on 2 cores and gateways on 4** | | |
| Reserve change, p99 in ms | 11,097; 6,721; 7,095 | 5,430; 4,969; 4,602 |
| Worst settling in ms | 3,755; 1,909; 1,444 | 731; 525; 660 |
| **60,000 sites, all nodes on 3 cores** | | |
| Late renewals | 121,685; 95,486; 53,513 | 31,194; 48,556; 85,534 |

Orders at 250,000 sites did not gain. The last fleet lacks the cores for its reports, and its gateways ran up to 6 s late.

## The floor of a lowering

E5 needs an echo of a message that followed the request, from 90% of the sites. A site gets a Receipt within 2 s, and echoes it 2 s later. So 90% need 3.8 s and a round trip, and the
lowered site up to 4.1 s. With two commits, the floor of the p99 is about 4.2 s.

| Option | Why not |
| --- | --- |
| Probe the fleet | Each probe costs as many statuses as 2 s of reports, and the mixed load always has a lowering pending. |
| Send each site a message just before its report | It would halve the wait for 50% more packets. Controllers of a6bdb883 answer a Probe, and extend their lease on a Receipt, so it needs a new message. |
| Accept a report that followed the request, as for schedules | It misses a cut of the downlink in the last 2 s, and E5 promises two-way contact. |
| Probe a sample | The thresholds of a split would hold only with a probability. |

## Not built

| Option | Why not |
| --- | --- |
| Incremental sums for the status and the alarms | Half of the statuses change between two views a second apart, and a site's part also changes with time alone. That bounds the gain at a factor of two, for about 200 bytes a site. |
| Site indexes in packed weights | The audit record needs the IDs. The three lookups of each ID are 40 ms of the remaining apply. |
| No sweep for the missing reserve | The first reserve change after 2 s without one visits every site under the lock, for an estimated 30 ms. Tracking it needs a notice of each changed rating and floor. |
| Snapshots without a copy | The copy takes 70 to 280 ms on the read replica, once in 128 MiB of log. Only reads and lowerings wait for it. A state hash takes 1 ms. |

**Wrong guesses.** Software prefetches gained nothing in the passes, which read about 1 kB a site and are bound by memory. I first discarded every slow verdict without a margin for the next. On a busy machine, 28 of 2,503 changes then ended as `overloaded`, because even a probe's answers decided nothing.
