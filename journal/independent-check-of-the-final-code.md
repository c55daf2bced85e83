# Independent check of the final code

A model tester who wrote none of the product recorded what clients sent and received on real processes under faults, and checked that with
[tests/faultload](../tests/faultload/README.md), which shares no code with the product. The [previous check](independent-check-of-version-6.md)
preceded groups, limits, awards, events and the work on large fleets. **No run lost a saved change or a reading, or broke a floor or the
fleet reserve.** The rolling upgrade had three defects, which are fixed. The host was overloaded by other work.

## Runs

The numbers are seeds, and every run is listed. The fleets had 20 to 50 sites, except seed 114 with 280. An upgrade starts on a6bdb883, and
restarts the nodes and then the controllers between faults. L marks programs from `build_large_fleet.sh`, which take the paths of a large fleet:
tickets and suspended sessions, the renewal sweep, bounded scans, pooling, lowerings without probes, the takeover gate and shared estimates.
K marks `--keep-old-voter`. A number in brackets is a finding.

| Commit | `features` | `reserves` | `trades` | Upgrades |
| --- | --- | --- | --- | --- |
| f78027f0 | 1 (7); 103 L (4) | 105 L | 108 L | reserves 101; trades 102; features 104 (1, 6), 107 L (1, 7) |
| ddf8cc49 to 75e46a90 | 109 L (7) | | | features 106, 110 L (2); reserves 112 L K; trades 111 L, 113 L K |
| 0577478a | 114 | | | |
| 79a5ed61 | 201; 202 L (4) | 205 | 207 | features 203, 204 L (5); reserves 206 L K; trades 208 |
| 35107755 | 301 | 303 | 304 | features 302 (3) |

`restore_check.py` passed at ddf8cc49 and 79a5ed61, with a backup and with a voter's directory of a6bdb883, beside controllers of a6bdb883.

`scenarios/three-failures.yaml` has the brief's three failures with 4,000 site processes. The product's own checker found no violation:

| Commit | Least enforced reserve | Fallback | Leases after the cut | Readings lost or duplicated | Settling p99 |
| --- | --- | --- | --- | --- | --- |
| 79a5ed61 | 813 MWh | 27.7 s | 2.4 s | 0 of 205,000 | 1.25 s |
| 35107755 | 813 MWh | 27.7 s | 1.4 s | 0 of 199,797 | 1.23 s |

## Promises that were checked

The counts are from the eight runs at 79a5ed61, with 2,525 saved changes and 127 faults or restarts. Repeated reads count separately.

| Promise | Observations |
| --- | --- |
| P1, site floors; P2, fleet reserve | 154,331; 22,406 |
| P3, a confirmed change survives; L1, version order | 2,830; 45,716 |
| P4, fallback within 30 s, and no floor falls in a split | 45; 5,026 |
| P5, no age is understated | 17,991 |
| P6, T1, each voter has each reading of a site once | 844 |
| R3, reads are linearizable | 21,662 |
| D4, power follows the target; a complete settlement row never changes | 6,080; 17,531 |
| **New:** no lease of a site ends in a minority's failure or a node's upgrade | 248 |
| **New:** G1, a read shows the saved group, a silent site stays in it, and a site discharges only for its scopes | 5,009; 113; 2,688 |
| **New:** G2, the true power keeps an enforced limit, and a limit is enforced within 10 s | 8,974; 288 |
| **New:** G3, a site that a stop does not list rests, a listed one ends its trades in time, and a stop lasts | 4,010; 1,139; 526 |
| **New:** F1, no part is delivered twice, and a covered sale continues in a cut or an outage | 11; 2 |
| **New:** C1, a base never changes, a value is within its award, and power follows both | 95,137; 123; 28 |
| **New:** the stream has each saved change once and in order, over 268 attempts to connect to random nodes | 1,009 |
| **New:** the exports of one cursor have each reading once, with its true values | 15,087 |
| **New:** R7, every site switches before the finish, and no node presents the previous authority | 128; 20 |
| **New:** R4, a new feature is refused beside an old voter | 239 |

`feature_self_test.py` made each of the 26 new checks fail on the record of seed 202, and `self_test.py` the other 58.

These were not checked: an award's report, curtailment and other trades in its scope; offline calls; restricted tokens; nested groups and their
settlement; limits from OpenADR; a stolen node key; a recovery beside a stop, a limit or an offline trade; and what the previous check omitted,
except recovery, certificates and the brief's scale. The large fleet's paths ran without its load, and an entry's split for a million sites did not run.

## Findings

1. **Old and new voters diverged. Fixed in ddf8cc49.** An order for `north/a` during the upgrade was refused with "region ... does not exist" on
   a6bdb883, and "group ..." on the new voters. A refusal is state, so `replica_divergence` was raised. The recorded logs of a6bdb883 have no such
   path. A script, which is not kept, then applied 32,277 random changes with both releases and compared the hashes. Three trials
   differed, all after a region with an empty name, which the API refuses.
2. **A saved award was reported as refused. Fixed in 8526eb3c for the Go client and the command line.** Its first attempt timed out, and a gateway of
   a6bdb883 answered the second with a final "no operation". The client now asks the other nodes. The changelog warns other programs, and the checker
   excuses that answer only from a node of a6bdb883.
3. **A new node relays the same final refusal from an old leader. Fixed.** Seed 302 repeated a stop until the last voter had restarted, and it
   was then saved. A node now states its supported version when it answers a forwarded request, and `parseLeaderResponse` clears `final` only if
   that is older or missing. Under a current leader, the refusal of a misspelled field stays final.
   `TestRelayedRefusalIsFinalUnlessAnOldLeaderLacksTheFeature` fails without the fix. Seed 302 was not run again.
4. **A sale deviates while its sites pass from their leases to their offline parts.** The parts differ from the setpoints, and the leases end at different
   times. The sum was 6% high for 5 s, and 19% low within 1.6 s, with 8 sites. With 300 it was 4% off. That is now a stated
   [limit](../docs/offline-delivery.md#limits). Between the first and the last fallback, the checker bounds only the sum of the parts, and only from above.
5. **Seed 204 reported 30 understated ages. The checker and a field's description were wrong.** A suspended session sends a fresh status whose
   `sequence` is that of the last reading sent, and the checker dated it by the next reading. The site's own timestamp confirmed the shown age. The
   checker now also dates a status by that timestamp and the configured error of its clock.
6. An old gateway answers a read of a stop with "no operation", which seed 104 took for a lost stop.
7. Three new checks first demanded more than the manual: signal values in the stream, a limit without the 0.5% that replaces self-discharge, and
   no discharge under a charge order. In the last case a site offset another that joined its group, for 2 s, and the group kept its target.
