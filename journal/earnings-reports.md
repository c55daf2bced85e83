# Earnings of a whole month in a second

A month of 40,000 sites is 357 million intervals. Reading and settling one site from disk took 5.5 ms of CPU time and allocated 4.2 MB.
A node cached one report, but only after a request, and any change of prices, terms or the site count discarded it.

| Option | Result | Decision |
| --- | --- | --- |
| Reuse buffers, do not re-encode a compacted day, skip the tariff for slots without discharge | 3.2 ms and 0.74 MB a site. The results of 1,000 sites have the same hash | Kept, but 40,000 sites still take 129 s on one core |
| Optimize further (reasoned only) | Decompression alone is 0.4 ms a site, or 16 CPU seconds for the fleet | Cannot reach 1 s |
| Running sums for each site (reasoned only) | What a slot sells depends on the month's final peaks and tier, so each new peak changes earlier slots. Peaks rise together on a hot day | Rejected: inexact, or no faster at the worst time |
| Prepare two months in the background, and reuse each site whose inputs are unchanged | 72 ms at 40,000 sites; 67 after new prices for the next day; 74 after a site's new tariff | Chosen |
| Save prepared reports on disk (reasoned only) | Helps only if all voters restart, because the client asks another voter after 250 ms. Needs a format, and an age across restarts | Rejected |

The cost is age: a single request used to get a new report, and now gets the prepared one. That would be wrong for an export just after
a month's end, whose CSV states no age. The store therefore keeps a version of each site's usage in memory, which tells late readings of an
ended month from those of the next. An ended month is recomputed for exactly the sites that changed, and otherwise never.
Checking 40,000 versions raised a cached request from 22 to 71 ms.

A site's usage also depends on other sites: the energy across its restart is unknown once another site has reported the same registers.
Its version first omitted that, so after the other site's backlog a cached report counted the energy at both. The version now has a hash
of those restarts. The index of all runs is rebuilt after each log entry, so one report's versions share one index.

At 250,000 sites, polling every 10 s and computing each report beside a second copy held 425 MB of the leader's heap. A report is now
computed in place, which allocates 0.7 instead of 2.0 KB a site (`BenchmarkUpdateOf100000Sites`), and that fleet is polled about once a minute.

## On a cluster

The fleet of `make timings` ran with its calendar at the end of a month, on stores filled beforehand: noisy totals for every site, 1.3 million
audit records, a standby record for each minute, and seven days of raw readings for only 16 sites. That setup is not in the repository.
Only earnings needed work; [command-latency](command-latency.md) has the figures. `orders list` reads a bounded list in memory, and was not run.

With 40,000 sites, three voters and the leader's first plan each took a quarter of the same 16 cores. The first reports took 59 to 67 s (11 to 13 s
at 4,000 sites), and that plan 89 s. Regional orders were enforced after a median of 540 ms meanwhile, against 290 ms afterwards.
With 4,000 sites and only the leader computing, four alternating rounds could not separate the cases: medians were 72 to 153 ms idle,
69 to 175 with four workers and 71 to 108 with one. Work that nobody waits for now uses one worker all the same.

In a second run with 40,000 sites, with one worker on each of the three voters, medians were 393 and 453 ms, against 332 and 303 afterwards.
**Preparation therefore still slows orders on a machine that the sites and all voters share.** Losing 3 of 16 cores would explain most of that;
a voter on its own machine was not measured. At the end of a month the worker is busy for about 8% of the time on 16 cores, and 16% on 32.
Five seconds after a restart of the profile's first voter, `earnings` took 359 (372) ms. Followers peaked at 1.1 to 1.3 GB, and the leader at 2.1 GB.

## The resulting rules

`zephra earnings` settles a calendar month in each site's time zone. Battery energy comes from the meter registers. Building
load is the mean of the readings in each 5 minutes, and counts as zero while a site takes none. Savings are the bill without
the battery less the bill with it; wear is not subtracted. In a partly metered month, demand charges are prorated like fixed ones.
The interval after a gap in the readings holds the gap's energy. If that exceeds 120% of rated power, the interval's energy is
reported but neither billed nor sold. A smaller amount is billed in that interval, and can overstate a peak.

A site's row compares its `metered_minutes` with `period_minutes`, the elapsed part of the month from the fleet's first
reading. Its `data` is `incomplete` if more than 1% of the period, and more than 30 s, has no readings.

Each of the two bills takes its ratchet and its net metering credit from the site's earlier metered months.
Imported peaks count toward the ratchet too. The first
report of such a site therefore settles those months too. Peaks from before the site's first reading are unknown.

A report uses the **present** tariff, terms and prices until its month is closed.

Settling a whole month takes about 3 ms of CPU time for each site (`BenchmarkMonthEarnings` in `internal/center/telemetry`), so each voter
prepares the fleet's reports of the present and the previous month on one core. A waiting request raises that to a quarter of the cores.

| Report | Readings that it includes |
| --- | --- |
| One site, or a month that has ended | All that are saved |
| The fleet's running month | Those up to the age that it states. A refresh starts after 50 times the computation time, and a report expires after 100 times. At the end of a month, on 32 cores, that works out to a refresh every 75 s for 4,000 sites and every 13 minutes for 40,000 |

Changes of tariffs, terms and prices apply at once, and cost only the sites whose result they affect. A request waits for the
whole computation for any other month, and just after the start of all voters, the end of a month, or a change of every site's tariff
or past prices. If it times out, the computation continues: repeat the request.
