# Command times at 4,000 and 40,000 sites

The limit is 1 s for a command and 5 s for an import. Commands ran three times against `zephra demo` with output to a pipe, and changes with `--wait 0`.
Imports and bulk tokens ran once. The 32-core machine was shared, with load averages of 80 to 380. The smaller fleet had 4,000 live sites. The larger
had 40,000 registered sites, 1,000 of them live: a demo with 40,000 live sites in 800 processes was not ready after 120 s, at a load average near 1,000.
Replica changes, restores and offline commands were not timed.

| Command | 4,000, before | 40,000, before | 40,000, after |
| --- | --- | --- | --- |
| `sites add`, default wait | 2.05 to 2.11 s | 2.03 to 2.04 s | 0.02 to 0.03 s |
| `sites list --all` (alternating at 40,000) | 0.41 to 0.53 s | 1.47 to 1.48 s | 0.58 to 0.70 s |
| `sites list --all --json` | 0.38 to 0.44 s | 0.85 to 1.13 s | 0.92 to 1.03 s |
| `sites create-tokens --new` | 0.46 s | 1.46 s | 1.23 s |
| `reserve set --region`, 30% of the fleet | 0.31 to 0.64 s | 0.33 to 1.20 s | 0.28 to 1.21 s |
| `sites import` | 0.32 s | 0.63 s | 0.50 s |
| Slowest other command | 0.56 s | 1.16 s (one order, default wait) | 0.45 s |

- `sites add` waited 2 s for a site that had yet to enroll. It no longer waits by default.
- JSON looked like the cost of `sites list --all`, but `--json` was faster than the table: `tabwriter` made a system call for each cell. One buffer removed 0.8 s.
- A standby report of 132,000 one-minute rows took 1.1 to 1.5 s, so a report now has at most 50,000. Reading 93 days of synthetic records takes 0.45 s.
- The slow `reserve set` followed another lowering. That matches the minimum interval between contact probes, 1.2 s at 40,000 sites.
- Three bulk commands still reach 1 s at 40,000 sites. Lists would be slower with every site live, because each row then has a reading.

## With 40,000 live sites

The demo again failed to start 40,000 sites, this time within 60 s and from a load average below 30. Its 800 site processes and its relays
raised that to 1,030, with over 70% of CPU time in the kernel. `benchmarks/steady-40000.yaml` (8 site processes, 3 gateways, no relays) was
ready in 23 s, and gave the figures below. Full lists were the slowest commands: their JSON is 39 MB.

| Option | `sites list --all` | With `--json` | Decision |
| --- | --- | --- | --- |
| Request and decode pages of 10,000 in turn | 1.18 to 1.70 s, median 1.30 | 1.44 to 1.73 s, median 1.63 | Replaced |
| Encode the page token first, and decode pages of 5,000 while requesting the next | 0.76 to 1.21 s, median 0.87 | 1.06 to 1.25 s, median 1.10 | Chosen |
| That, with `GOGC=400` | Not timed | 1.01 to 1.11 s, against 1.03 to 1.23 s | Rejected: still above 1 s |
| Another JSON library (reasoned only) | | | Rejected: a dependency for every user of the Go client |
| No indentation in a pipe (reasoned only) | | | Rejected: it changes the output of every command |

The first two rows are five alternating runs against one cluster, and the third is four. In three such runs, `sites create-tokens --new` took
0.96 to 2.10 s before and 0.84 to 0.97 s after, which is too few to show a gain.

Lowerings took 1.07 to 1.26 s when consecutive and 0.54 to 0.82 s after a pause of 1.5 s, which supports the probe interval as the cause.
It stays, because it bounds the load of probes. The one slow `settings set` (1.11 s) lowered the churn margin just after a lowering of the commitment.

## Console

The first two runs of `TestMeasureConsole` had load averages of 97 to 1,042. One reached 1,814 ms at 40,000 sites and 2,976 ms at 100,000;
the other's maximum was 749 ms. A third run, with idle cores, stayed below 550 ms at 40,000 and 830 ms at 100,000. Only 4,000 sites were connected.

The demo with 40,000 sites (800 processes, three nodes) saturated the machine and was not ready after 60 s. Its limit is now 10,000.

## One benchmark for every command

`make timings` replaced the timings by hand and `TestMeasureConsole`. With default flags it found misses that `--wait 0` had hidden.
Each column is one run of five repetitions with 40,000 live sites on 16 cores, whose neighbors were busy. The runs did not alternate.

| Median (maximum) in ms | Before | json/v2 | And concurrent pages | And `writeRows` | And `/v1/site-ids` |
| --- | --- | --- | --- | --- | --- |
| `sites list --all` | 808 (979) | 617 (748) | 580 (798) | 648 (853) | 456 (515); again, 545 (595) |
| `sites list --all --json` | 1,038 (1,186) | 571 (597) | 474 (567) | 749 (976) | 544 (1,153); again, 505 (763) |
| `sites create-tokens --new` | 1,330 (2,351) | Not run | 784 (891) | 1,171 (2,590) | 492 (566) |

The last two steps do not affect `--json`, nor `writeRows` the tokens, so those columns also show the noise: in the fourth, the sign-in page was 40% slower than in the third.
The cause of the single runs above 1 s was not isolated.

| JSON of 5,000 sites, ms on a loaded machine | Encode | Decode | Encode indented | Decision |
| --- | --- | --- | --- | --- |
| `encoding/json` | 21 | 77 | 55 | Kept for responses and for the logs' formats |
| `go-json-experiment/json` | 16 | 31 | 23 | Chosen: it is `encoding/json/v2` of Go 1.27, so the dependency will end |
| `goccy/go-json` | 8 | 12 | 17 | Rejected: it rests on `unsafe`, and would parse requests inside a voter |
| `segmentio/encoding` | 7 | 12 | 52 | Rejected: its output differed |

- With the options that keep the old output, json/v2 encoded no faster (149 against 109 ms for 40,000 sites). It only decodes and indents.
- Formatting 40,000 rows took 156 to 211 ms, 123 to 142 with integer formatting, and 60 to 66 without `tabwriter` (three alternating runs).
- Concurrent pages gained less than the guessed 250 ms. Guessing page tokens on the client needs no API field, but one retired site
  in a page defeats it (reasoned only). `GOGC=400` saved about 40 ms and was left out.
- On an idle cluster, `create-tokens --new` took 140 to 260 ms to list whole sites, 60 for the secrets and 290 to 400 to validate, replicate and apply 4 MB.
  That was first judged good enough; the fourth run disproved it. `/v1/site-ids` replaced the listing, also for regional lowerings: 1,017 (1,190) before, 555 (653) after.
- A scheduled order took 2,037 ms and a rebalance 1,394 (2,096): they waited for enforcement. `--wait` is now 0.7 s from the command's start.
  **That makes no rebalance faster**; the command prints `pending`, so the benchmark times changes with `--wait 1m`. Polling every 25 ms instead of 100 took
  most other changes from about 140 ms to 55.
- Counting from the start first made slow changes print `saved` without one poll, although they were in effect. They now get 100 ms.

[earnings-reports.md](earnings-reports.md) covers long histories.

## Command timings published with 74a05a9

The target is 1 s for a command and 5 s for an import. **Bold figures miss it.**

`make timings SITES=4000` (or `40000`) starts that many live sites, with a tariff, loads and prices, and three voters on one machine.
It runs each command five times in a row, from process start to exit, and checks the output. It fails if a
command has no timing, except `center`, `demo`, `serve-battery`, `sim` and `verify`. Figures are the median (and maximum) in ms,
on an otherwise idle 32-core AMD EPYC machine. `$N` is the number of the run, and input files cover one week.

| Command | 4,000 sites | 40,000 sites |
| --- | --- | --- |
| `sites list --all` | 110 (125) | 377 (430) |
| `sites list --all --json` | 103 (140) | 490 (514) |
| `earnings --sites` | 67 (85) | 389 (575) |
| `earnings --csv` | 62 (77) | 333 (375) |
| `orders place --power $N0MW --wait 1m` | 55 (57) | 228 (263) |
| `orders place --power 5MW --start +$Nh` | 719 (721), 5 not yet enforced | 720 (721), 5 not yet enforced |
| `orders place --region north --wait 1m` | 54 (56) | 268 (306) |
| `orders cancel --wait 1m` | 56 (57) | 269 (327) |
| `reserve set north-7 VALUE --wait 1m`, lowering | 150 (155) | 409 (419) |
| `reserve set --region north VALUE --wait 1m`, raising | 70 (164) | 314 (569) |
| `reserve set --region north VALUE --wait 1m`, lowering | 152 (158) | 705 (764) |
| `commitment set VALUE --wait 1m`, lowering | 152 (153) | 408 (415) |
| `settings set --churn-margin VALUE --wait 1m`, lowering | 156 (161) | 420 (447) |
| `rebalance` | 502 (565) | 719 (729), 4 not yet enforced |
| `rebalance --wait 1m` | 505 (560) | **964 (1109)** |
| `rebalance north-$N=0 --wait 1m` | 508 (531) | **771 (1038)** |
| `cluster backup fleet.zip` | 45 (129) | **240 (1049)** |
| `cluster restore fleet.zip` for five voters | 150 (184) | 429 (452) |
| `cluster force-recovery cluster/node-3/node.yaml` for five voters | 516 (518) | **5342 (5540)** |
| `sites import sites.csv --dry-run` | 73 (88) | 540 (613) |
| `sites import` of as many new sites, once | 110 (110), 1 not yet enforced | 665 (665), 1 not yet enforced |
| `sites create-tokens --new --valid-for 1ms --output tokens-$N.txt --wait 1m` | 97 (106) | 506 (691) |
| Slowest of the other 46 rows | 56 (66) | 127 (169) |

Rows with `--wait 1m` give the time until `enforced`; the default `--wait` returns sooner.
"Not yet enforced" counts the runs that printed `saved` or `pending`: the change was saved, and `--wait` ended first.

That fleet's history is a few minutes long; `backup`, `restore` and `force-recovery` grow with the store.
With a synthetic month in each voter's store, on 16 shared cores:

| Command | 4,000 sites | 40,000 sites |
| --- | --- | --- |
| `earnings` | 31 (38) | 72 (83) |
| `earnings --csv` | 69 (95) | 401 (496) |
| `energy` of the month | 83 (101) | 93 (105) |
| `sites history --limit 50000` | 700 (823) | 492 (548) |
| `audit --site`, with 1.3 million records | 304 (373) | 304 (402) |
| `standby-report --csv` of the month, by minute | 380 (464) | 496 (549) |

**`earnings` misses the target while no voter has prepared the report.**

## Console timings published with 74a05a9

`make timings` also times a full load of each page in headless Chromium, until its data is visible, with every site live.
Figures are the median (and maximum) in ms of five loads. The sign-in page shows the browser's own share.

| Page or action | 4,000 sites | 40,000 sites |
| --- | --- | --- |
| Sign-in page, without API requests | 193 (241) | 184 (229) |
| Fleet page, with its savings figure | 281 (284) | 272 (306) |
| Site page | 246 (278) | 238 (244) |
| Dispatch page | 231 (268) | 213 (226) |
| Alarms page | 205 (214) | 192 (219) |
| Audit log page | 235 (271) | 247 (286) |
| Standby report page | 223 (242) | 221 (241) |
| Sites page | 227 (283) | 246 (252) |
| Next page of sites | 79 (92) | 76 (84) |
| Search of sites | 40 (49) | 39 (44) |

## With datagrams and trading

- **The browser hung three times at 40,000 sites.** The first guesses were host load and an endless script. It then also failed to load an empty page from another server:
  the simulated sites held 28,228 UDP ports, which is the whole ephemeral range. The timings now run such a fleet without datagrams, and the pages load.
- **`capability` misses 5 s at 40,000 sites:** 4.4 s for the first request, and 7.9 to 10 s for the next four. With `--power`, most requests timed out. Not profiled.
- **A regional reserve raise under open orders can stay pending.** At 4,000 sites, raises to 31, 32 and 33% were enforced within 0.2 s, one to 34% took 31 s, and one to
  35% was still pending after 60 s, so `make timings` fails there. It passed at 74a05a9. Not traced.
