# Independent check of cluster version 6

A model tester who wrote none of the product ran [fault-load](../tests/faultload/README.md) on real processes: 24 runs of 2 to 3.5
minutes, with 20 to 100 sites, 313 faults or restarts, and 8,643 saved changes. **No run showed lost data or a wrong answer.**
Two reports were errors of the checker or the load (see Findings). The host was overloaded by other work at times.

## Runs

The numbers are seeds. Every run is listed, and none was repeated. `reserves` has all faults. `trades` has all faults and
`--operator`, unless the table names others. An upgrade starts on a6bdb883 and ends on the row's commit.

| Commit | `reserves` | `trades` | `trades --separate` | Upgrades |
| --- | --- | --- | --- | --- |
| a3600f6b | 1; 2 (3 voters, no contingency) | 3 (settings, limits); 4 (tight); 5 (center faults, batteries, limits); 11 | 8; 9 (site faults, power loss, limits, no operator); 10 (center faults, batteries) | 6 (reserves); 7 (trades, center faults) |
| 64146c39 | 12 | 15 (settings, limits); 17 (tight) | 16 (cuts, pauses, power loss, batteries) | 13 (reserves, 5 voters); 14 (separate) |
| 8f7ca01d | | | 20 (tight) | 18 (reserves, `--grow-log`); 19 (trades, settings, limits) |
| 5a1b31e0 | 21 | 23 (settings, limits) | 24 | 22 (reserves) |

Seeds 1 to 5 ran before the load read the settlement repeatedly. The counts below are from the final checker on all records.

## Promises that were checked

The sources are the project's requirements, [promises](../docs/promises.md), [settlement](../docs/settlement.md),
[limits](../docs/limits.md) and the changelog. The truth is the simulated batteries' history. Repeated reads count separately.

| Promise | How | Observations |
| --- | --- | --- |
| P1, site floor | True charge against the active floor at each history record | 711,047 |
| P2, fleet reserve | Sum of the held shares every 0.1 s | 49,449 |
| E1, shown reserve is held | Each fleet read against that sum | 12,177 |
| P3, saved changes survive | Each confirmed answer against a final lookup of its key | 10,756 |
| P3, L1, version order | Each applied envelope's version and reserve | 186,198 |
| P4, fallback | Sites after a cut of over 30 s | 125 |
| P4, E5, no lowering in a split | Requests, and successive envelopes, within a cut | 4,554 and 17,303 |
| P5, staleness | Shown age against the time of the next reading | 87,849 |
| P6, T1, T2, no loss or double count | Each site's readings in each voter's store, and both totals | 3,310 and 6,620 |
| L2, L3, leases | Discharge commands, and reads of an expired lease | 132,005 and 808 |
| R3, linearizable reads | Site reads and fleet reads | 90,597 and 12,185 |
| R4, no divergence | Process logs without a differing state hash or a panic | 216 |
| D4, power follows the target | True power of each scope every 0.1 s, with 3 s to settle. Faults that cut or stop sites excuse it. | 35,764 |
| D4, D5, sales and calls | Accepted schedules, and calls' duration and energy | 56 and 31 |
| D5, only calls and operators lower the commitment | Successive fleet reads | 12,159 |
| Import and export limits | Each battery record | 42,339 |
| **New:** S5, `out_of_service` is at rest | True power is 0 from each such read until the return to service is sent | 1,921 reads |
| **New:** a range contains the true energy | Rows by trade, interval and site of trades without overlap, in any status, to 2 Wh for each site | 49,912 reads of 1,650 rows |
| **New:** the estimate is in its range | Every row with a range | 113,859 |
| **New:** a `complete` row never changes | Every field of each later read, across leaders and faults | 81,771 reads of 3,273 rows |
| **New:** rolling upgrade | One node after each fault, with sites of the old release and all checks above | 7 upgrades; 4,217 confirmed answers, 880 site stores |
| **New:** version 6 starts only after the last voter | A false `expected_commitment_wh`, which only version 6 compares | 23 probes before, 7 at the end |

Each new check failed on a corrupted record. The self-tests detected 17 of 17 (seed 2) and 9 of 9 (seed 9) corruptions, and
both checks of the version failed on an edited probe.

## Promises that were not checked

- The true energy of signals and overlapping trades. Only their total is compared, to 3% of the throughput.
- How narrow a range is. These trades last seconds, so their ranges are wide in proportion.
- Ranges at slow, coarse or reset registers, clock steps (R6), retirement, closed months, earnings and prices.
- An order's unconfirmed range (D3), the contingency (E6), and the other bounds of limits.md.
- The release of a share in a blackout (S4), a site's old or empty disk (S3, S5), and a misreporting site (R5).
- Recovery, membership changes, certificates, Modbus devices, files, OpenADR and the console.
- The required scale of 4,000 sites, and a cut of 1,200.

## Findings

1. **Seed 1 reported 42 reads with up to 1,403 Wh more enforced reserve than was held. The checker was wrong.** During a cut,
   one site's reserve went from 7,427 to 5,024 Wh and then to 7,718 Wh. The site saw only the last value. By E2 the lowering
   counted when it was saved, so the raise was pending and the share preceded it. The checker now lowers the active base
   for a saved reserve that a site skips. Its check of P1 is unchanged, and a new corruption shows that E1 can still fail.
2. **Seed 5 reported one row as `in_progress` at the end. The load was outdated.** It read 15 s after the last trade, and this
   release documents 20 s. It now waits 25 s. That record still has the report.
3. **A signal's `complete` row can reopen.** All signals of a scope are one trade. In seed 7, its rows by trade and by interval
   returned to `in_progress` at the next signal, because the queried period had not ended. The checker treats that as a
   new row. settlement.md does not state this exception.
4. The checker took a blackout's supply for a discharge without a lease. L2 now omits records with `islanded`.
5. A wrong guess: the first check of ranges compared a running trade's row with the energy of the whole trade, and reported
   thousands of violations. Such a row ends at `metered_until`.

## Fleets of 300 sites and more

Another model tester, who also wrote none of the product, repeated the check after pooled dispatch, the leader's bounded scans, TLS resumption and
plans on followers. The 14 runs had 300 to 600 sites, 70 to 150 s of faults, and 3 voters except seed 42. **None showed lost data or a wrong answer.** Seed 38 did not
start, because the load drew batteries below the API's minimum. The load now has stops, offline trades, small targets and unequal sites.

| Commit | `reserves` | `trades` | Upgrades from a6bdb883 |
| --- | --- | --- | --- |
| 7949fef4 | | 31; 33 (equal sites, stops, offline); 34 (sigma 1.5, stops, limits) | 32 (reserves) |
| b768068c | 35 (race detector) | | |
| fcac59f4 before its last rebase, with the scan limits and the probe rule of a fleet above 66,000 | 36 | 37 (stops, offline) | |
| a74ca17e | | 39 (separate, cuts) | |
| 7da9b7fc | 42; 45 (race detector, sites of b768068c) | 40 (tight, batteries, stops) | 41 (trades, sigma 1.5, limits) |
| cfe79cbf | | 44 (sigma 1.5, stops, offline) | 43 (reserves) |

With scaled targets, only 3 to 25% of the sites ran in the lowest decile of the time, so those runs reached the pool. No turn ends in so short a run. The race detector reported
nothing. The new check that a stopped site rests failed for 94 sites when the record's resumptions were delayed by 30 s.

**Seed 43 reported one read with 3,823 Wh more enforced reserve than was held. The checker was wrong.** Shares rose, and fell again 80 ms later. Its sample
preceded the last 4,184 Wh of the rise, and the read followed them. It now also samples at the start and the end of each read, and passes on the same record.

Two scripts on real processes, which are not kept, covered the rest:

- **Resumption,** at 7949fef4. During a cut, one site was revoked and another enrolled with a new key. Neither old key got an envelope afterwards, while their neighbors
  resumed. Sites whose gateway was removed or frozen during the cut had a lease within 3 s of its end. A retirement and a recovery were only read in the code.
- **Plans,** at b768068c with 1,100 sites. New plans arrived within 5.4 s under a new leader with followers of a6bdb883, with either follower frozen, and after
  a leader's crash. The sampled plans kept an export limit of zero, and the fleet's power stayed steady.

The [review of pooled dispatch](pooled-dispatch.md#review) found two defects that none of these runs shows.
