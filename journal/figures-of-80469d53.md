# Figures of 80469d53 at 4,000 sites

These stood in [Performance](../docs/performance.md) before the runs of `0ba20698`. Both builds ran alternately on 32 virtual EPYC cores, with
8 cores for the orders without faults. The host withheld much CPU time from the first run of both.

## Orders without faults

For 60 s, orders from -400 to 600 MW arrive at random, about 2 a second. No run had a violation.

| | 80469d53 | a6bdb883 |
| --- | --- | --- |
| Settling p50, ms | 177, 140, 138 | 177, 144, 140 |
| Settling p99, ms | 774, 281, 295 | 817, 312, 394 |
| Longest off target, s | 0.77, 0.28, 0.35 | 0.68, 0.29, 0.37 |
| Apply p99 of the sites that move, ms | 258, 174, 162 | 337, 198, 170 |
| Apply p99 of all sites, ms | 2,970, 3,284, 2,671 | 556, 362, 594 |
| Center cores | 0.92, 0.67, 0.63 | 0.99, 0.73, 0.71 |
| Peak memory of the three replicas together, MB | 496, 485, 483 | 531, 506, 527 |
| Mean site's MB in 30 days | 2,126, 1,881, 1,814 | 2,097, 1,850, 1,830 |

The figure for all sites includes those whose setpoint stays. The release moves nearly every site.

## A regulation signal

`benchmarks/regulation.yaml` follows 80 s of PJM's RegD at 200 MW. That part moves twice as much as the mean of its day. No run had a violation.

| | 80469d53 | a6bdb883 | Target |
| --- | --- | --- | --- |
| Settling p99, ms | 182, 141, 182 | 264, 292, 212 | |
| Longest off target, s | 0.18, 0.14, 0.16 | 0.26, 0.29, 0.21 | |
| Center cores | 0.59, 0.44, 0.45 | 0.68, 0.66, 0.54 | |
| Mean site's MB in 30 days | 347, 345, 343 | 675, 669, 665 | 350: met |
| Busiest site's MB in 30 days | 1,018, **1,155**, 936 | 1,024, 1,025, 1,020 | The release's: met in two of three runs |

## Through three failures

`benchmarks/market.yaml` has tariffs, a schedule, RegD, very unequal sites, 2% churn, reserve changes and reads. It cuts off 1,200 sites and kills the
leader in a rebalance, and reconnects those sites at once 60 s later. Nine seeds ran its first 210 s, with 103 changes of target each.

| | 80469d53 | a6bdb883 | Target |
| --- | --- | --- | --- |
| Settling p50, ms | 97 to 124 | 111 to 194 | |
| Settling p99, s | **1.6 to 2.0**, median 1.8 | 0.8 to 2.8, median 2.0 | 1 s in 9 of 10 runs: missed in all nine |
| Slowest change, s | 1.8 to 4.0 | 1.8 to 4.0 | |
| Longest off target, s | 0.27 to 0.54 | 0.36 to 2.58 | |
| Error energy, % | 0.18 to **0.30** | 0.22 to 0.57 | 0.2: met in four runs |
| Center cores | 1.31 to 1.39 | 1.33 to 1.39 | |
| Peak memory of the three replicas together, MB | 776 to 842 | 1,081 to 1,222 | |
| Runs with a violation | **2** of allocation | 8 of settlement, one of them also of allocation | None |

A brief departure from the tolerance extends a change's settling, so p99 exceeds the longest time off target. In the violations of allocation,
the shares still exceeded the required reserve by 2.1% and 2.5% at the end of the run. The cause is not traced.

## A flapping region and a frozen leader

In `benchmarks/flapping-region.yaml`, 1,200 sites lose their links seven times in 25 s, under 2 random orders a second. In `benchmarks/frozen-leader.yaml`,
the replicas share a zone, and the leader freezes four times, each 10 ms before an order. No run had a violation.

| | 80469d53 | a6bdb883 | Target |
| --- | --- | --- | --- |
| Flapping region: settling p99, ms | **2,623, 1,868, 2,083** | 6,612, 1,930, 2,219 | 1,000: missed |
| Longest off target, s | 1.11, 1.52, 1.12 | 2.18, 1.49, 1.58 | |
| Frozen leader: slowest settling, ms | **688**, 524, 528 | 1,414, 1,261, 1,224 | 600: met in two of three runs |
| Longest off target, s | 0.69, 0.52, 0.53 | 1.41, 1.26, 1.21 | |
