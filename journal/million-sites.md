# A million sites under one leader

All figures of clusters are for [synthetic sites](synthetic-sites.md). Those of single functions are from a machine whose load was once to twice its cores.

## Settlement

A leader of 250,000 real sites slowed down after 270 s under an order each second, which runs of 110 s had hidden. A profile of each 15 s of a synthetic run showed
the settlement of the first interval: 95 core-seconds for 100 orders. It bounds each site's energy for each order, and for each bound it searched the
readings back to the register's last change. That is quadratic for a site that has stopped, as most do under pooled dispatch.

| `BenchmarkMeterOrders`, µs for a site and 300 orders | Resting | Active |
| --- | --- | --- |
| Before, three runs | 11,997, 10,514, 9,740 | 1,016, 923, 875 |
| Each reading's neighborhood and bounds are computed once, one run | 3,131 | 744 |
| Also no search after the last running reading, and no sorting of sorted readings | 687, 691, 678 | 608, 597, 593 |

The old and the new code gave the same 450,000 ranges for 1,500 random histories with rests, offsets, slow and coarse registers, resets, islands, gaps and steps back.
Estimating each boundary once, and decoding short varints inline, then gained 15% side by side.

That benchmark had one partition of chunks, but a million sites fill one in each minute, and a resting site needs those of 20 minutes. `BenchmarkSettleInterval` replaces it. It has such partitions, and includes the
sums of settlement. A leader with 8 cores has 600 µs for each of a million sites. The floor is about 30 µs: 630 readings at 40 ns.

| µs for a site, three alternating runs on one busy Xeon core | Before | After |
| --- | --- | --- |
| Resting, 300 orders | 924, 900, 873 | 211, 143, 169 |
| Resting, one order | 591, 542, 542 | 161, 117, 131 |
| Active, 300 orders | 662, 616, 532 | 522, 483, 527 |
| Active, one order | 293, 272, 230 | 96, 83, 106 |

The rows with one order show the gain of loading by itself: a page of 64 sites is read from each partition with one seek, and only 8 of 12 columns are decoded. For resting sites, the rest comes from first measuring all
orders as one period. If the readings show neither power nor a change, and nothing is pending at its start, every part is exactly zero. An active site pays for that test, and so does one that reports an offset while it rests.
The old and the new readers gave the same 729,612 lines of ranges and values for 600 random histories, and 400 histories settled alike with and without the test.

| Rejected | Why |
| --- | --- |
| Deciding rest from the totals | They omit power below 1 kW, which decides whether a small site is exact. |
| Keeping the start of each site's rest in memory | It needs no reading, but is lost in a restart, and does not see an earlier pass of repeated time. |
| Metering on the followers | It triples the cores, but needs a protocol and a merge. A fleet in which every site is active under 300 orders would need it at a million. |

Metering also slows to about a tenth of a core while the node is overloaded. A new leader still starts an interval again.

One timeout of 4 minutes used to cover a whole pass, so a slower interval was discarded and started again forever. It had three jobs, which are now separate. After 4 minutes a pass starts
no further interval, each wait for a log has its own timeout, and a metering ends with its leader's term. A doubling timeout would also finish, but discards up to twice the work.
`TestIntervalIsStoredAfterAMeteringOfHours` fails with the old timeout. No real fleet has run such an interval.

## Why a million did not start

The first guess was the sites' memory. But a healthy fleet takes about 50 KiB a site in all processes, or 50 GB at a million. The 110 GiB came with saturated cores: a starved run here grew by
unconfirmed readings in the sites' spools and by backlogs in the leader. A synthetic site with its part of the gateway costs 23 µs a second on the EPYC cores below, and the voters 9 µs. **A million thus need all 32 cores in the steady
state, and more while they start.** Registration takes about 55 s and limits nothing.

The profile of a gateway is flat: the codec 20%, the controller 20%, sessions 15%, the scheduler 8%. An ideal site without a controller would halve it at best, and was
[rejected before](synthetic-sites.md#what-a-synthetic-site-keeps). Synthetic gateways now use one processor more than they have shards, whose gain was not measured by itself.

## What limits the leader

From one profile of 250,000 sites under the mixed load, before these changes, in percent of one thread and multiplied by four:

| Work | At a million | Serial? |
| --- | --- | --- |
| Planning, mostly visits for renewals | 133% | The lock |
| Storing reports | 20% | The lock |
| Applying entries | 19% | Partly the lock |
| Decoding reports | 71% | By sender |
| Applying readings | 55% | Its own thread, on each voter |
| Settlement | Over 300% | Parallel |

So renewals came first, then readings, then reports.

## Renewals

A renewal visited its site twice for the lease and once for dispatch, at scattered indexes. Above 50,000 sites a sweep now renews the fleet in the order of the indexes, in 4.8 s. No rule of leases changes.
A site that the sweep would reach too late, as after an election, keeps the timer of a small fleet. A new leader takes the sweep's position from calendar time.

`BenchmarkSteadyReports/1000000`, in ns for a site and second, where 1,000 is the whole lock. Each pair ran side by side.

| Change | Plan | Store | Apply | Longest step, ms |
| --- | --- | --- | --- | --- |
| The sweep, with every site in the order; one pair | 475 to 370 | 84 to 85 | 30 to 27 | 67 to 13 |
| No visit of dispatch for a site that rests as counted, with a pooled order; one pair | 313 to 216 | 96 to 97 | 26 to 24 | 12 to 9 |
| Huge pages for a voter's heap; three pairs | 238, 269, 247 to 227, 245, 227 | 124, 137, 131 to 100, 111, 98 | 25, 29, 26 to 24, 26, 27 | No difference |

The lock now takes about 350 ns, against a [floor](leader-lock.md#the-roofline) of 130. In a cluster of 250,000 sites, the lease rounds fell from 11% to 3% of a core, and huge pages left the voters' peak memory unchanged.
One seed in seven of the simulation drives the sweep. Its fleets are too small for pools, so only a unit test covers the resting sites. A resting site's charge can now be 40 s old in dispatch at a million sites.

Two wrong guesses: sequential visits were to cost 130 ns, but dispatch's takes about 600 ns even so. And the benchmark had left 16% of a million sites without their first lease, which renewed them at every report.
The figures of [leader-lock](leader-lock.md#the-roofline) for that size probably include this error.

## Readings and garbage

A node resends a batch after 1, 3 and 7 s. A telemetry log that was one second late therefore got each batch up to four times, and a starved leader spent more time validating copies than applying entries.
The leader now drops a batch that it has proposed and not yet applied. Its gain was not measured by itself.

Only 16 chunks of statuses had a reused buffer. At 500,000 starved sites the others took 170 MB a second, half of the leader's garbage, so a backlog caused collections. All now come from a pool.

## Applying readings

A fifth of the time went to finding pages of sites in a map, five times for each reading. They are now in an array, and the prefetch no longer waits for its loads. `BenchmarkApplyReadings` has a million sites.
In three alternating runs on a busy Xeon, a reading took 1,575, 1,487 and 1,395 ns before, and 1,261, 824 and 920 ns after.

A voter that has applied entries for 50 ms without a pause divides each among up to four goroutines, by pages of sites. Each decodes the whole entry, so this costs CPU time, and a voter that keeps up does not do it.
On two busy cores it gained nothing: 1,227, 1,115 and 1,088 ns.

## Results

`benchmarks/run-synthetic DIRECTORY 625000 30s 140` on 32 virtual EPYC cores, alternating, with 25 orders a run. Other changes of dispatch and of sessions also lie between the two commits.

| | 8e8e08df | 32d22102 |
| --- | --- | --- |
| Verdict | 27,130 late renewals in one run; two had not ended after 140 s | Passed three times |
| Settling p50, ms | 838 | 236, 206, 200 |
| Worst order, ms | 2,605 | 1,796, 492, 621 |
| Failed reads of 5,995 | 3,971 | 0, 0, 0 |
| Voters, cores | 7.0 | 6.0, 5.6, 5.2 |
| Center and sites, cores | 25.2 | 20.9, 20.3, 19.4 |

These runs have no fault, and are too short to include the settlement of a full interval. Larger fleets ran twice, at ada626bc and with the change for resting sites, and none started:

| Sites | Busy cores | State at the timeout |
| --- | --- | --- |
| 750,000 | About 80% after a peak of 90% | After 90 s, 612,671 leased and 85,087 reachable. In the other run, whose host withheld a fifth of the CPU time, none. |
| 1,000,000 | 95% | Repeated elections, and no lease in the run that gave a count. The host withheld a fifth of the CPU time in both. |

At fed22424, 750,000 sites started in three of three runs on that machine, and at aedc7887 in one. The runs alternated, and ended after 130 s. Their hosts withheld different amounts of CPU time.

| | aedc7887 | fed22424 |
| --- | --- | --- |
| Withheld core-seconds | 377, 688, 14 | 128, 535, 3 |
| Start of the load | Never, never, 88 s | 93, 117, 83 s |
| Verdict within the 130 s | None | None, none, passed |

With the sites on [other machines](million-on-several-machines.md), a million start.

## What remains

The [runs on several machines](million-on-several-machines.md) have the present limits. These designs are not built:

1. **Several logs of readings.** Each voter needs 2.3 TB. More replicated groups would also touch backups, membership and the records of settlement.
2. **Statuses that stay at the gateways.** A gateway could withhold the routine statuses, and forward only the one before a site's renewal. That removes 60% of decoding and storing. But reachability (L6), the evidence for
   lowerings (E5), the ages of readings (P5) and the detection of a region's cut all read each site's newest report. They would have to take a withheld site as in contact up to its node's watermark.
3. **Leases of a node.** After the sweep, renewals take about a tenth of the lock, so this is designed and not built.

### Leases of a node

A **binding** is today's renewal, and also names the site's node. One **heartbeat** entry of that node then renews all of its bound sites, and lists those that it releases. The envelope's version is the heartbeat's index,
so sites need no change. A site's expiry timer (L3) starts at the newest entry that covered it. Unlike an epoch lease, this needs no clock at the node.

| Rule | Violated without it |
| --- | --- |
| The anchor is a report that the node had before it sent the heartbeat. | L3 |
| A heartbeat names its sequence number. | L3 |
| A heartbeat names its process. | L3 |
| The node has applied every earlier entry of the site. | P2 |
| The node renews only the sites that are still bound to it. | L3 |
| An expiry names the entry that started its timer (L4). | L3 |
| An expiry ends the binding. | L3 |

An exhaustive search of one site and two nodes found no violation with all seven: 17,951,877 states with 4 entries and a restart of the node, and 34,264,569 with 5 entries. It has no drift and no restart of the site.
The open part is the saved `AnchorTime`, from which a new leader estimates the lease of a site whose statement is lost.
