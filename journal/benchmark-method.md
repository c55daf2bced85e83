# How the benchmarks measure

The figures are in [docs/performance.md](../docs/performance.md).

## Start-up handshakes

Sites open their standby connections for about 5 s after start-up at 4,000 sites, and 20 s at 16,000. The peers' figures exclude handshakes.

| Option | Outcome |
| --- | --- |
| Disable standby connections | Reasoned only. It would not measure the default. |
| Start the orders later | Reasoned only. CPU would still include the handshakes. |
| A `warm_up` field | Chosen. No run without it was compared, so its effect is unknown. CPU at 16,000 sites is only 13% below its target. |

`baseline` has no standby connections and runs without a warm-up. Its apply p50 equals today's: the gains are in the tail and in CPU.

## Fifty clients

The load used one HTTP/2 client. `load.reads.clients` gives each client its own connections. The loop stays open, because a closed loop
sends fewer requests during a stall and so hides it. At 200 reads a second few reads overlap, so `reads.yaml` sends 5,000, for which the center used 5.7 and 7.4 cores.

## Failures and open questions

- A first series of fault runs, three of each, was lost to a syntax error in the filter that printed the reports. The repeat fell on a
  contended host, and has only two runs of `reads` and `leader-silence`. Test the reporting on a one-second scenario first.
- Read p99 under churn ranged from 12 to 106 ms on one commit. The best run was in the least contended round, but the worst was not in
  the most contended one. No profile was taken, so a cause inside the center is not excluded.
- Worst apply with a silent leader is 1.8 s, with a p99 of 1.7 s in the window of the pause. [At 22acd5a](site-standby.md) it was 0.85 s for a pause.
  That window now includes the order at the silent cut, so the two faults are not separated. A cut node hands its sites over only after 1.5 s, which would explain it.
- In `replica-kill` the worst delivery followed the leader's kill in one run (231 ms). In the other two it was in the overlapping windows of
  the restart and the follower's kill (434 and 312 ms, against 183 and 129 ms). No gain over `baseline` (394 ms, one run) is shown.
- In `site-cut`, 313 of 610 orders were infeasible. [The causes](contingency-charging.md) were found later.
- The gain of ccbe629 alone was not measured.

## Reads on an idle machine

To separate host contention from a cause in the center, `churn` and `reads` ran three more times each on an idle machine, with no
change to the product. Every run met its targets, with a read p99 of 9 to 17 ms. docs/performance.md lists both sets.

## Figures published with 74a05a9

The baseline is commit 7d743f1. Its apply p99 of 195 ms did not reproduce: with 4,000 sites packed 1,000 to a process, three alternating
runs gave 27, 29 and 27 ms, against 22, 28 and 21 ms for 74a05a9.

### Orders without faults

Targets at 4,000 and 16,000 sites: an apply p99 of at most half of the best peer's and twice that of bare TLS, and a quarter of the peer's CPU.

| Sites | System | Apply p50 ms | Apply p99 ms | Delivery p99 ms | Center cores |
| --- | --- | --- | --- | --- | --- |
| 1,000 | **Zephra** | 8, 7, 7 | 13, 11, 11 | 13, 11, 13 | 0.32, 0.36, 0.32 |
| 4,000 | **Zephra** | 12, 14, 11 | 22, 22, 18 | 23, 24, 19 | 0.46, 0.46, 0.47 |
| | 7d743f1 | 14, 14, 13 | 195, 217, 188 | 172, 173, 159 | 0.93, 0.89, 0.90 |
| | NATS JetStream | 49, 47, 45 | 78, 82, 86 | | 2.95, 2.90, 2.93 |
| | Bare TLS | 9, 8, 9 | 17, 16, 16 | | 0.16, 0.15, 0.16 |
| 16,000 | **Zephra** | 31, 34, 32 | 53, 82, 64 | 122, 93, 69 | 1.00, 0.95, 0.85 |
| | 7d743f1 | 34 | 476 | 352 | 2.71 |
| | NATS JetStream | 208, 202, 190 | 387, 289, 305 | | 4.48, 4.37, 4.33 |
| | Bare TLS | 24, 24, 23 | 53, 46, 44 | | 0.52, 0.50, 0.50 |

All are met. By medians, apply p99 is 0.26 and 0.21 of NATS's and 1.3 and 1.4 times that of bare TLS; CPU is 0.16 and 0.22 of NATS's.
Those commits lack the send window and the setpoint timeout. With both (45d8cfd), in runs without the peers, apply p99 was 20, 26, 21 and 23 ms
at 4,000 sites, and 60, 107, 80 and 65 ms at 16,000. Delivery p99 was 21, 27, 25 and 24 ms, and 64, 126, 82 and 66 ms.
See 100,000 sites, what breaks first and telemetry.

### 4,000 sites under load and faults

| Benchmark | Measure | Target ms | Runs, ms | 7d743f1, ms | Met |
| --- | --- | --- | --- | --- | --- |
| `churn` | Delivery p99 | 250 | 26, 31, 33; contended: 132, 103, 34 | 263† | Yes |
| | Reserve change p99 | 250 | 176, 179, 175; contended: 205, **261**, 185 | 425† | In 5 of 6 |
| | Read p99, 50 clients, 200 reads/s | 20 | 9, 10, 9; contended: **33**, **106**, 12 | 215† (one client) | In 4 of 6 |
| `reads` | Read p99, 50 clients, 5,000 reads/s | 20 | 15, 17, 14; contended: **743**, 20 | | Without contention |
| `replica-kill` | Worst delivery | 600 | 210, 145, 136 | 394 | Yes |
| `leader-silence` | Worst delivery | 2,000 | 936, 895, 904 | 1,298† | Yes |
| | Worst apply | | 1,801, 1,761, 1,726 | 6,230† | |
| `rebalance` | Completion; 3,333 shares change | 1,000 | 323, 304, 333 | none reported† | Yes |
| `reconnect` | Power of 1,200 cut sites made up | 1,000 | 470, 472, 461 | | Yes |
| | Fresh leases after 31 s | 1,500 | 720, 726, 713 | | Yes |
| | Apply p99 before the cut / in the reconnect | 2 times | 32 / 71, 70 / 109, 86 / 113† | | In 2 of 3 |
| `site-cut`† | Fresh leases after 10 minutes | 1,500 | 781 | | Yes |
| | Backlogs saved | 5,000 | 911 | | Yes |

† Other work shared the machine. The remaining runs had the virtual machine to themselves, but its host was contended: its
CPUs waited 317, 105 and 49 s in the three rounds, against at most 2.3 s in Zephra's runs of the first table.
The first three runs of `churn` and `reads` are the exception: they ran later, at e07b97d, on another idle machine of the same size.
So did Zephra's unmarked runs of `replica-kill`, `leader-silence` and `reconnect`, at aacd3f9.
Only 7d743f1 had violations.

### Method

    make bench                       # reports in out/bench/NAME/report.json
    make bench BENCHMARKS=site-cut   # 11 minutes

Each benchmark is a checked scenario in `benchmarks/`, with TLS, fsync and default settings. Three replicas, the sites
and the load share one 32-core AMD EPYC virtual machine and its disk. Network round trips come on top. Except in `site-cut` a run has
8 to 45 orders, so delivery p99 is its worst order. Commits: ca17208 (1,000 and 4,000 sites), e88363f (16,000), 3411238 (`reconnect`),
cf7f8f0 (`site-cut`), f9c551f (the rest).

The systems of the first table ran alternately, and start-up handshakes are excluded. The peers' load generator is not in this repository.
It saves and sends one 64-byte value to each site in each of 11 orders, while every site reports every 2 s. Neither peer has leases or batteries,
and each server has `GOMAXPROCS=8`. NATS 2.15.3 has three nodes, `sync_interval: always` and no TLS. Bare TLS is one unreplicated
server with one fsync for each order. etcd 3.7.5 was slower than NATS in an earlier comparison at 4,000 sites (p99 221, 234, 172 ms), and was not run again.

### Roofline for 4,000 sites

Bounds are computed from unit costs on the same kind of machine.

| Stage | Bound | Measured |
| --- | --- | --- |
| Plan | 0.12 ms for the split alone (`BenchmarkSplit`) | 0.49 ms, 0.66 ms with plans (`BenchmarkOrderWithPlans`) |
| Fsync | 0.28 ms for 4 KB, 0.43 ms for 256 KB; an entry has about 16 KB | Included in the log's time |
| Log | One fsync and one loopback round trip | About 1 ms for 1 KB |
| Fan-out | 1.8 ms: 14.5 µs for each TLS write, on 32 cores | Not isolated. With the sites on the same cores, bare TLS takes 16 ms and all of Zephra's stages 22 ms. |
| Acknowledgement | 6 ms: 48 µs for each read in the bare server, on 32 cores | Not isolated. Polling adds up to 10 ms, after the power is delivered. |
| Ingest | About 550,000 readings/s, from the store's time for one reading | About 75% of that; this fleet sends 2,000 |

## All loads side by side

Six runs of the whole `market` take 37 minutes, so `benchmarks/run-4000` runs its first 210 s, three seeds at a time, beside the other loads. RegD saturates
at the start of its day, which leaves under 100 changes of target and makes p99 the maximum. The hour from 10:00 repeats no value in that time, and moves as much in its first 80 s.

The virtual CPUs waited 932, 7 and 53 s for the host in the runs of `80469d53`, and 1,036, 171 and 2 s in those of a6bdb883. Beside the latter, NATS took 1.87, 2.31 and 2.25 cores,
with a p99 of 588, 501 and 499 ms.

| Settling p99 of `market`, ms | 7301 | 7302 | 7303 | 7304 | 7305 | 7306 | 7307 | 7308 | 7309 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 80469d53 | 1,832 | 1,670 | 1,774 | 1,817 | 1,778 | 1,769 | 1,899 | 1,639 | 1,980 |
| a6bdb883 | 2,842 | 2,145 | 1,990 | 1,988 | 1,321 | 1,994 | 1,574 | 1,724 | 774 |

Seeds 7305 and 7306 of `80469d53` ended with a surplus of 20.6 and 17.3 MWh above the required 813 MWh, and 7306 of a6bdb883 with 16.7 MWh. The histories were not kept.
The shortened run may be the cause, but the whole one was not run.

## Earlier runs without faults

These are the runs of periodic orders from the series under [other loads](earlier-figures.md#other-loads).

| Load | Version | Settling p99, ms | Longest off target, s | Apply p99, ms | Center cores | Mean site's MB in 30 days |
| --- | --- | --- | --- | --- | --- | --- |
| 150 orders from -400 to 600 MW, 500 ms apart; sigma 0.5 | 8fea13e0 | 164, 160, 265 | 0.16, 0.17, 0.30 | 142, 139, 226 | 0.79, 0.76, 0.82 | 1,742 to 1,777 |
| | a6bdb883 | 173, 165, 179 | 0.20, 0.17, 0.18 | 409, 585, 612 | 0.82, 0.78, 0.80 | 1,730 to 1,759 |

At `8540a44f`, three runs of 80 such orders on a loaded machine gave 0.54 to 0.59 cores, against 0.59 to 0.63 for a6bdb883 and 1.52 to 1.58 for NATS, which
is 0.36. Settling p99 was 147 to 212 ms, against 177 to 248 ms. Under the signal, with three seeds, the busiest site had 871 to 959 MB in 30 days, and
959 to 1,308 MB with a6bdb883.
