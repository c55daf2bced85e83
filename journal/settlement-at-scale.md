# Settlement at 250,000 sites

## Problem

With 250,000 real sites and an order a second, [settlement fell behind](bugs/settlement/behind-at-250000-sites.md) for 22 minutes, on 0.66 cores.
The first guess was that one interval takes too long. It does not. On the leader of 60,000 [synthetic sites](synthetic-sites.md) whose gateways were late, an interval took
8.5 core-seconds, or 141 µs a site. In the next 180 s no interval ended, and metering took **40 core-seconds more**, because each late reading made it read all sites again.

## Roofline

| For one site and an interval of 300 orders | µs |
| --- | --- |
| Decoding and examining 180 readings at 40 ns, for a site that runs | 7 |
| The same for the 630 readings that show a rest | 25 |
| Two bounds and an estimate at each of 300 boundaries, at about 50 ns | 15 |
| Measured: resting; active | 80 to 93; 194 to 309 |
| Allowed: one worker, 250,000 sites in 300 s | 1,200 |

So one metering is 3 to 12 times its floor, but takes only 20 to 77 s at 250,000 sites. A new leader can start it again and still be in time.

## Options

| Option | Result |
| --- | --- |
| Keep the sums of the exact sites in memory, and read only the others again | Chosen. A line without an inexact site was already final, and this applies that rule to each site. |
| Meter an outdated interval at most every few minutes | Not built. A row would stay `incomplete` although its readings have arrived, and each pass would still read all sites. |
| Store those sums with the lines | Not built. It would survive an election, but needs a new record of up to 30 kB for each interval. |
| Skip the meter's values where every range is exact | Not built. They are 35% of a pass, but also detect expired readings, islands and repeated time. |
| More workers | Not built. They would take the cores of orders. |

Three alternating runs of 2,000 sites, on one core of a busy machine:

| | Before | After |
| --- | --- | --- |
| `BenchmarkSettleIntervalAgain`, with one inexact site, ms | 576, 953, 461 | 2.4, 2.7, 2.9 |
| `BenchmarkSettleInterval`, resting, µs a site | 81, 88, 80 | 93, 80, 86 |
| The same, active | 292, 271, 194 | 277, 309, 236 |

The sums are used only if the trades' times, the zones and each included site's scope and rating are unchanged, and never for repeated or lost time.
A metering that its deadline ends keeps its sums too.

In a second run of the 60,000 sites, whose gateways were late too, three intervals took 6, 23 and 11 core-seconds, and the minutes between them none. The first covered only two minutes of orders, and the run ended during the third.

## What remains

A new leader reads all sites once for each outdated interval. So does any leader for an interval that is older than a day, or than the 16 MiB of sums, which hold over four hours at 250,000 sites.
