# Earlier figures of 4,000 sites

These stood in [Performance](../docs/performance.md) before the runs of `80469d53`.

## Orders without faults

Commit `96e68b8a` and the release a6bdb883 ran `benchmarks/reference-link.yaml` for 70 s in turn, three times each, on 32 virtual EPYC cores.
That is 120 random orders from -400 to 600 MW, about 2 a second. The host withheld CPU time from the third run of both. No run had a violation.

| By run | 96e68b8a | a6bdb883 |
| --- | --- | --- |
| Settling p50, ms | 129, 126, 166 | 132, 129, 298 |
| Settling p99, ms | 320, 322, 483 | 323, 324, 1,175 |
| Longest off target, s | 0.32, 0.32, 0.46 | 0.32, 0.32, 0.79 |
| Apply p99 of the sites that move, ms | 143, 139, 298 | Not reported |
| Apply p99 of all sites, ms | **3,313, 3,401, 3,218** | 1,220, 1,218, 1,665 |
| Mean site's MB in 30 days | 1,656, 1,656, 1,688 | 1,655, 1,631, 1,743 |

The figure for the sites that move is `changed_apply_latency_ms`, which counts an envelope that a later order overtakes for that order.
That for all sites is `apply_latency_ms`, which includes those whose setpoint stays. The release moves nearly every site.

### CPU and memory

Commit `37967dda` and a6bdb883 ran for 60 s in turn, three times each, on 32 virtual EPYC cores. The random orders had 16 of them, and 120 orders at fixed intervals of
500 ms had 8. NATS JetStream 2.15.3 delivered such orders at the same time on the other 8, without TLS, leases or batteries. No run had a violation.

| By run | 37967dda | a6bdb883 | NATS, beside 37967dda |
| --- | --- | --- | --- |
| Random orders: center cores | 0.73, 0.75, 0.69 | 0.83, 0.88, 0.78 | |
| Peak memory of the three replicas together, MB | 464, 469, 467 | 500, 528, 502 | |
| Periodic orders: center cores | **0.79, 0.82, 0.73** | 0.89, 0.95, 0.85 | 2.26, 2.36, 2.25 |
| Apply p99 of the sites that move, ms | 148, 147, 141 | 366, 376, 370 | 497, 499, 495 |

The target of half of NATS's apply time is met. That of a quarter of its CPU is **missed**, at 0.32 to 0.35. The
[journal](center-wakeups.md#what-stands-in-the-way) says why.

### Other loads

These ran at `8fea13e0`, and have not been repeated on later code. It alternated with a6bdb883, three times each, on 8 virtual EPYC cores of a 32-core machine. The
host withheld CPU time from the third run of `8fea13e0`. No run had a violation, and no interval is excluded. The apply latency is that of the sites that move, and of all sites for the release.

| Load | Version | Settling p99, ms | Longest off target, s | Apply p99, ms | Center cores | Mean site's MB in 30 days |
| --- | --- | --- | --- | --- | --- | --- |
| About 160 random orders within 300 MW, 2 a second; sigma 1.5, 2% churn | 8fea13e0 | 942, 918, 1,093 | 0.83, 0.92, 2.02 | 136, 141, 244 | 0.71, 0.69, 0.77 | 1,077 to 1,253 |
| | a6bdb883 | 1,154, 542, 959 | 0.81, 0.92, 2.24 | 474, 436, 400 | 0.86, 0.81, 0.87 | 1,650 to 1,967 |
| 80 s of PJM's RegD at 200 MW; sigma 1.2 | 8fea13e0 | 120, 121, 127 | 0.11, 0.12, 0.12 | | 0.49, 0.47, 0.53 | 302 to 304 |
| | a6bdb883 | 151, 141, 142 | 0.14, 0.14, 0.14 | | 0.56, 0.51, 0.52 | 580 to 590 |

The [journal](benchmark-method.md#earlier-runs-without-faults) has earlier runs.

## Through three failures

This section compares `cd3dfde` with the release b11ac84, and has not been repeated on later code. These runs cut off 1,200 sites and kill the leader in a rebalance, and later reconnect those sites at once. The sites are very
unequal, with 2% churn, reserve changes and reads. Each of ten seeds ran with both versions on one machine of 8 cores.

| Load | Figure | Target | cd3dfde | b11ac84 |
| --- | --- | --- | --- | --- |
| `market`: tariffs, a schedule and PJM's RegD signal | Settling p50 | | 41 to 108 ms | 120 to 327 ms |
| | Settling p99 | 1 s | **1.4 to 4.0 s**, median 1.8 | 4.2 to 7.1 s, median 5.0 |
| | Error energy | 0.2% | 0.13 to 0.16% | 0.38 to 0.67% |
| `three-failures-link`: 2 random orders a second | Settling p50 | | 140 to 217 ms | 150 to 278 ms |
| | Settling p99 | 1 s | 0.5 to **2.9 s** | 0.8 to 2.4 s; three runs over 20 s |
| | Runs that meet it | 8 | **4** | 2 |
| | Error energy | | 0.91 to 1.22 MWh | 1.01 to 1.46 MWh |

No run had a violation. In these runs frequent steps lapsed to zero in a cut or a stall. They are now
[final](../docs/architecture.md#silent-sites), so a cut that falls into one costs about 20 s, and `three-failures-link` meets its
target less often.

`quorum-return` stops two of three replicas for 8 s, under 1,000 sites. In six such outages, power was back on the order
1.0 to 1.8 s after their restart, against a target of 2 s. b11ac84 took 1.1 to 2.1 s.

## Commands and pages

`make timings` runs each command and console page five times on a live fleet, and `SITES=40000` selects the larger one.

These are the maxima in milliseconds at `32e6c8e`, with both fleets on one 32-core machine.

| | 4,000 sites | 40,000 sites |
| --- | ---: | ---: |
| Slowest console page | 372 | 421 |
| `sites list --all --json` | 358 | 1,155 |
| `orders place`, until enforced | 95 | 465 |
| The same beside five schedules and a `capability` | 90 | 281 |
| `settlement show --by site --csv` | 91 | 1,140 |
| `sites set-service SITE out`, which waits up to 700 ms | 728 | 1,476 |
| `schedules submit` or `amend`, 96 intervals | 156 | 731 |
| `capability` for a day | 139 | 703 |
| `capability --power` | 576 | 1,094 |

## Method

    make build
    benchmarks/run-variant out/random duration=70s
    benchmarks/run-variant out/link duration=75s loss=5 periodic
    bin/zephra sim run benchmarks/market.yaml --signal-file regd.csv --seed 101 --output out/market
    bin/zephra sim run benchmarks/three-failures-link.yaml --product bin/previous --output out/previous
    benchmarks/site-traffic 78 bin/zephra sim run benchmarks/regulation.yaml --signal-file regd.csv --output out/signal
    make bench    # further loads and faults, with reports in out/bench/

`regd.csv` is a recorded regulation signal with a column `signal`. `--product` names the directory of another build, which
the current checker then judges. On 8 cores, give the process `zephra sim relay` a higher priority, or it can drop
packets at the start and end the run.

The variant `nats` of `benchmarks/run-variant` needs the [peers' load generator](../benchmarks/peers/README.md). The
variant `released` needs the programs of the older release 74a05a9 in `bin/released/`, built with `benchmarks/74a05a9-link.patch`, which only
changes the addresses that its simulated sites dial. The [journal](rebuilt-center-runs.md) has the runs that
failed, and earlier figures.
