# Independent check of the promises

## Method

The built-in checker was written alongside the product, and had seen mostly single faults on similar sites. A second
checker, in Python and outside the repository, read the raw histories and checked P1 to P6, the causes of refusals,
and the report's reserve minimums and counts. A second HTTPS client read from every node directly, and sent the same
idempotency key to all of them.

The input was 23 written scenarios (70 to 90 s, 100 to 600 sites, nearly all with sigma 1.5, every action), 41 random
ones with 5 to 12 overlapping events, and one with 4,000 sites. The 32-core machine was shared, at load averages up to
1,300. Each figure below is from one run.

Neither checker found a violation of P1 to P6. The defects were in delivery, renewal and the test harness.

## Defects

| Symptom | Cause | Change |
| --- | --- | --- |
| A run with sigma 1.5 could not start | It drew a site of 732 Wh; the API requires 1 kWh | The generator raises such sites and keeps the mean |
| Delivery p99 of 3.2 s with paused and killed controllers | Their batteries stopped after 4 s, but dispatch counted them until the lease end | Longer commands, see below: 0.43 s |
| Delivery p99 of 3.7 s in a cut, with a constant error of 1 to 1.5 MW | The prediction used raised floors that the sites never received | A status carries the site's rest level: 0.43 s |
| Every order took 1.5 s while one region was delayed by 1.5 s | Slow sites got their part of each order | They keep their setpoints until the others are exhausted: p50 20 ms, but one of 5 orders still took 1.5 s |
| 453 `renewal` violations at 4,000 sites under CPU contention | A late acknowledgement reverted a renewal, and the next came a full interval later | It is repeated when the site answers. The rerun had none, but also less contention; a unit test reproduces the defect |
| A run with low charge did not converge | A rebalance waited until batteries had charged for the contingency | It waits only for shares that present charge can confirm |
| An order was never delivered | Two goroutines of the load generator numbered their orders in reverse | The scheduled time is the sequence number |
| A delivery sample of 5.5 s in a saturated fleet | The checker counted charge inside the deadband as available | It uses the documented start level: 0.42 s |
| `replica: follower` failed after a clock step of all nodes | No follower was unaffected | One with only a stepped clock is the last resort |

## Stopped controllers

The center cannot distinguish a paused controller from a cut. Options:

1. Treat a closed connection as a stop after 4 s. This covers kills but not pauses. Only reasoned about.
2. Let a site drop its setpoint after 4 s without contact. A short outage of the center would then end every order.
   Only reasoned about.
3. Let a command last as long as a cut-off site would continue it: to the lease end, the rest level or full charge.
   Chosen at the time, and later replaced by a form of option 2, because it broke P1: see silent-site-dispatch.md.

The cost: a battery without its controller runs for up to 27.7 s instead of 4 s, or 5 minutes in a recharge. Sites with
meter limits keep 4 s, because their power depends on the load, so dispatch still mispredicts them when they stop.
The first version ended a recharge with the lease if the setpoint equalled the recharge power. A random scenario showed
that as a constant error of 456 kW.

## What remains

- A silent site can change its power unseen: it receives a raise through an uplink cut, or restarts during a cut.
  Delivery then misses by that power (samples of 11 and 17 s). Withholding the raise would trade a client's reserve for
  revenue, so it is still sent. The `delivery` violation now allows for this power; the latency figures do not.
- If present charge cannot meet the contingency, every site that counts toward it charges at rated power. Up to 85% of
  a run's orders were infeasible after large cuts, and all of them with a commitment of half the capacity.
- The allocator prefers present charge to the least total. With unequal regions the final excess was up to 5 MWh on a
  commitment of 30 MWh, because the report's minimum assumes that small regions charge to their limits.
- An order's duration runs on calendar time, so a clock step of most voters shortens or extends it.

## Wrong guesses

- Orders that took 2 to 3 s around a partition looked like an election defect. Reads in an unrelated run were slow in
  the same seconds, which points to CPU starvation.
- The second checker twice disagreed on the leased minimum. Its 100 ms grid had missed short gaps between leases.
- It reported refusals as unjustified until it used the product's limit: floors may occupy 99% of a battery.

## Repetition at 531a356

The 23 written scenarios and the one with 4,000 sites ran once each, with unchanged checkers. All 24 passed both
checkers. The run with 4,000 sites had a delivery p50 of 50 ms and a p99 of 595 ms over 51 orders; 23 more were infeasible.

To confirm that the second checker can fail, one passing history was mutated in 13 ways. It detected 12:

| Promise | Detected mutations |
| --- | --- |
| P1 | A charge below the floor |
| P2 | Halved shares |
| P3 | An older version applied; a saved value never applied; saves without a majority |
| P4 | A fallback 5 s late; lowerings saved in a split |
| P5 | Zero staleness for a stored reading; for live readings |
| P6 | A duplicated reading; a lost reading; a doubled energy total |

It missed zero staleness in the fleet summary, which the built-in checker did not bound either ([it does now](code-review.md)). An additional check
compared that value with the time since sites lost contact: none of 1,621 replies understated it, and with the value
set to zero all 268 replies of one run failed.

Eight scenarios had orders that took over 1 s although the second checker considered them feasible:

| Scenarios | Largest reported p99 | Cause |
| --- | --- | --- |
| 2 | 19.8 s | No quorum: every replica was down, or one was down while another restarted with an old disk (R2) |
| 4 | 17.0 s | A silent site received a raise, stopped or restarted; see "What remains". One site's unseen recharge caused an error of 1.7 to 2.0 MW for over 30 s |
| 1 | 1.8 s | Saturation: in the traced order, the reachable sites with unused power were recharging or within 0.08% of capacity of their floors |
| 1 | 1.6 s | Not traced; the scenario has a 300 ms round trip, 200 ms of jitter and two cuts |

Not covered: the random scenarios (not repeated), several machines, power loss with unsynced writes, a sudden loss of
charge, membership changes, backup and restore, enrollment, SunSpec, tariffs, meter limits and the console. The second
checker does not verify when an expired share is replaced (the second sentence of P2, E4), only that the total holds.

## Repetition after 34f0332, with recovery and upgrades

The second checker ran unchanged on the 24 scenarios, 4 new ones, and one with a fan-out window of 16 writes. New checks
cover the 4 s limits, orders around silent sites, E4 and E6. A separate harness ran real processes with 96 sites through
rolling upgrades from 34f0332 in both orders, restores and forced recoveries of both versions' data, a replaced node, and
earnings across the end of a month. It also listed 27,000 sites during additions, retirements and leader kills.

The commits were 790dbf3, 7a57ef8, 95f5637 and, without the recoveries, 45d8cfd. The runs shared 16 cores with other
work, at load averages up to 335. No run violated P1 to P6, lost data that its source held, accepted a credential that
the documents call refused, or returned a wrong report or list.

| Finding | Cause | Result |
| --- | --- | --- |
| A scenario no longer started | Sites that charged for the contingency left the range in which setup expected their charge | Fixed in d0cf792 |
| The fleet was 8.2 MW off its orders for 28 s; 1.5 MW after a rolling restart, at 34f0332 too | A restarted voter never received the last status of some cut-off sites, and predicted no recharge | Fixed in 8269547 |
| With mixed versions, stopped controllers left the fleet 1.2 MW above or 0.8 MW below its order | One side assumes commands of 4 s, the other of a whole lease | In the changelog. The check still fails |
| Up to 551 of 4,000 unaffected sites suspended their setpoints at once | Late Receipts under CPU starvation. In two more starved runs, 44 and 253 did after a leader kill; a traced site took 7 s to reconnect. The one run with less contention had none | Documented. The check still fails |
| One renewal took 25.5 s, against a limit of 25 s, with the narrow window | Starvation: site ticks were 4.3 s apart, and voters lost their quorum | None. On two shared cores, that build, the normal one and 34f0332 had a delivery p99 of 1.2, 1.5 and 1.6 s |

After a region expired, 0 of 43 orders were infeasible; 34f0332 had 15.

All 22 mutations of histories were detected. So were 34f0332's long commands, infeasible orders and accepted credentials,
a backup that lacked the last 22 s or more, a cache that ignored new readings, and a list that did not chain its pages.

Mistakes in the checks themselves, each corrected without a second review:

- An order counted as missed in a 24 ms fan-out. A deviation must now show in two samples 100 ms apart.
- The unfiltered list was expected to include retired sites, and earnings to include sites without a tariff or prices.
- Lowerings seemed to be saved for paused sites. The process had resumed when its process group was orphaned.
  The first remedy, a session for each process, gave each its own scheduler share and starved the other runs.
- A reading seemed lost in a forced recovery. The earlier cluster had confirmed it after the survivor was copied, and
  the paused site read that Receipt only after the recovery.
- The mutation for "a discharge ends above the floor" failed only the other P1 check. Each now has its own.

Not covered: several machines, packet loss, power loss, a sudden loss of charge, SunSpec, meter limits, the console,
restored standby records, and earnings of a fleet so large that a report is reused for minutes.

## Repetition at aacd3f9

Someone who wrote neither the code nor the checks ran all 45 jobs once, unchanged, on 32 cores. 43 passed, and no run of
this commit violated P1 to P6. All 22 mutations and 6 negative controls were detected. The gaps in coverage are the same.

The 4,000 sites ran alone, on cores that were over 80% idle during the load. No unaffected site suspended its setpoint.
Delivery had a p50 of 13 ms and a p99 of 451 ms over 74 orders. The failure under CPU starvation was not retested.

Both upgrades fail the order check again. With mixed versions, stopped controllers left the fleet up to 1.2 MW above or
0.8 MW below its order. That equals their power, as the changelog states.

These misses failed no check:

| Miss | Cause |
| --- | --- |
| 3.7 MW below the orders for 3 s after a failover. New, and not fixed at this commit | The leader was isolated about 5.7 s after paused sites last reported: after their power had ended (4 s), but before it saved zero (6 s). `planSilentSite` takes a nonzero setpoint as proof of an outage, so the new leader counted them again. Derived from the history and the source; no test reproduces it |
| 3.7 MW below an order of 5 MW for 13 ms | Raised shares started recharges, and the next round compensated |
| 2.0 MW below the orders for about 50 s; p99 of 8.3 s | One site recharged unseen during an uplink cut |
| p99 of 34 s | Every node was down for 38 s |
| p99 of 1.8 s | A clock step of all voters extended a regional order, so fleet orders could not use that region |

Three more scenarios had a p99 over 1 s and were not traced again: rolling restarts (12.9 s) and two with network delays (1.4 and 1.1 s).

### Review of the changed checks and tests

| Change | Verdict |
| --- | --- |
| An order deviation must show in two samples | Weaker: it can miss one of under 200 ms, and one before a new order. Justified, because no document promises simultaneous steps. On the five new histories, without the known failures, the original check fails 1 of 1,700 samples: the 13 ms above. Exact power traces show no other deviation of 1 ms or more in the checked intervals |
| Lists omit retired sites; earnings omit sites without a tariff or prices | Justified: the API of 34f0332 documents both |
| Each process has its own process group | Stricter: the harness also asserts that a paused process is still stopped |
| Sites run for 1 s after the earlier cluster stops | Justified: a reading confirmed after the copy is a documented loss, and all confirmed before it are still required |
| One mutation for each P1 check | Stricter |
| fb24097: `CloseWrite` replaces `Close` | As strict: the assertions are the same, and the site must react to the end of the TLS stream alone. Neither version forces the TCP reset that the case's name suggests |
| 6bffec2: a backlog reading gets a monotonic time | As strict: the assertions are the same, and a new test requires the same timestamp and the new flag when the clocks disagree. Neither has a difference between 0 and 1 s |
| cddfc22: commands of 4 s | Stricter: a P1 exemption and a drift margin are gone, every discharge timeout is checked, and a meter outage is longer with the same limit |
| 755b0a3: suspended setpoints | 17 delivery limits that could not fail became real; two still cannot, and say so. The test of a reverted renewal went with that mechanism, and its replacement asserts that none is reverted |

8d14499 later tightened two of those limits from 10 to 4.1 s, but also gave the center the batteries' true efficiency.
These cases no longer cover a wrong efficiency.

## Repetition at fb57653

Someone who wrote neither the code nor the checks ran all 45 jobs once, unchanged, on 32 cores. 43 passed, and no run of this
commit violated P1 to P6. All 22 mutations and 6 negative controls were detected. Both upgrades fail only the order check, as before.
The 4,000 sites ran beside 16 other jobs, on cores that were 35 to 58% idle: p50 of 27 ms and p99 of 451 ms over 74 orders.
Seven scenarios had a p99 over 1 s (at most 30 s, with every node down) and were not traced again.

The shortfall of 3.7 MW was absent, but that run proves nothing: the isolated replica was a follower this time. A copy of that
scenario's first 20 s, which isolates the leader and kills no replica, was therefore run three times with and without the fix.
At 1.6 and 3.2 s after the isolation, the fleet was 1.6 to 2.0 MW below its orders without the fix, and within 4 kW with it.
The new simulation case also fails without the fix (3.4 s off the order, against 0.4 s).

## A new check at 27ff43a, with timetables, datagrams, calls and schedules

A model that wrote none of the product wrote new scenarios and a new checker of the raw history. Its 25 checks cover P1 to P6,
D1 to D5, E8, S4 and R2. For R4 it only searches the logs for a divergence. Each check detected a mutated history, 31 in all.

Six scenarios of 60 s ran with 100 sites, each through the stream relay and with 3% packet loss. They have old and empty disks,
witness restarts, pauses, one-way cuts, an isolated minority, clock steps, dismissals, blackouts, a call, schedules and a signal.
Five of the six also ran shortly before that commit. The machine was shared, at load averages near 170.

None of the 22 runs violated P1 to P6. Of the 12 at this commit, 8 passed both checkers. The last three rows explain the others.

| Finding | Cause | Result |
| --- | --- | --- |
| A downlink cut 0.3 s after an order left the fleet 1.5 of 10 MW off for 16 s. The stream relay shows 1.4 s | Real TCP sends no new data without acknowledgements, so the report that withdraws the step never arrived | Fixed in 27ff43a, except for sites without datagrams (1.9 MW for 16 s) |
| A call delivered 116.0 of 120 kWh with 5 sites paused, and left about 4 s of its overrun unused. Only this checker fails it | The stated power of silent sites counts as delivered | Fixed in bf80548 |
| 0.16 to 0.19 MW off for 4.5 s, until a cut ended | A site that restarts without contact starts to recharge about 10 s later, after its lease has ended | Fixed |
| Up to 1.9 MW off for 7.3 s after 24 controllers and the leader were killed together, in both variants | Inferred from the sizes: the dead node saw no close, so its sites counted as running. Neither checker treats that as a stop without evidence | Fixed: the close of the spare connection is evidence too |

Two more findings failed no check:

- With half the sites near their floors, an order of 1 MW makes them charge 8.7 MW from the others, to reduce the total of
  the shares. 74a05a9 does the same. The losses are nearly as large as the order.
- With 20 seeds instead of 3, the case "uplink cut" of `TestDeliveryDuringFaults` misses its limit: 3.1 s, against 0.9 s at 74a05a9.

Wrong guesses: the downlink fault first looked like a lost Goodbye, but a cut under a held order did not reproduce it. The D2
check first expected power for 27.7 s from the anchor. That is only the upper bound, so it now requires power until the fallback,
and for at least the documented 19 s. Nobody reviewed that correction.

Not covered: mixed versions, several machines, power loss, tariffs and demand limits, a schedule that needs charging,
`standby_call_in_split`, a blackout during a cut, SunSpec, restores and the console.

### Repetition at a22fbe0

The 12 runs were repeated once, unchanged, after three fixes. None violated P1 to P6, and 7 passed both checkers. The error
from restarted sites is gone, and "uplink cut" takes at most 0.8 s in 20 seeds.

| Runs | Failure |
| --- | --- |
| 2 | The call now credits silent sites nothing, and delivers 130.6 and 134.6 of 120 kWh. Its overrun is documented, but this checker allows only 2 s of it. One mutation of that failing history went undetected |
| 2 | Controllers and the leader killed together, as before: up to 8.2 s off the order |
| 1 | 0.15 MW off for 12.4 s. One site withdrew a step from 0.4 s before the quorum was lost, as D3 requires. Only the built-in checker fails it |

### Review of the tests and checks that changed since 74a05a9

| Change | Verdict |
| --- | --- |
| Paused controllers may cost 21.7 s, not 1.5 or 2 s | Justified by D3, and a real cost: 19 to 20.5 s in 20 seeds. Four other limits became stricter |
| The tests of suspended setpoints are gone | Justified by D2; tests of timetables replace them |
| `TestLastingLossOfChargeLowersHeld` starts later | Justified: with the old timing it finds 7 Wh, which fits a recharge that starts one sample earlier |
| The simulation's Goodbye and resets | Justified. Its streams still deliver data without acknowledgements, which hid the downlink fault |
| Allocator and contingency tests | Justified by D1, at 25,884 share changes instead of at most 4,000. One upper bound was dropped needlessly: **restored** |
| The simulation's convergence, reserve and split checks | Justified by E8, S4 and D5, or stricter |
| `checkReplacement` | As strict for a commitment that present charge covers. For the contingency it copies the product's headroom of 10 or 25% and skips runs with plans, which D1 does not state. Restoring it needs a product change |
| `checkSettled` | Unjustified: any open order excused a deficit, even with free charge. **Restored** for that case |
| Reworded fields in the release test | Justified: they are not stored, and must still be present |
| SunSpec tests | As strict, with the timer test's charge subtracted. Measured power may lag by one command |
| The R2 mutant disables a second guard | Weaker. The original is **restored** beside it, and a unit test detects it. No mutant was removed |
| The Saturday forecast test is gone | Unjustified: the new forecaster failed it, with 300.3 kW instead of 307. Fixed, and **restored** |
| The settlement test waits for its audit record | As strict |
| The tests of the handshake timeout and of truncated records were gone | Unjustified: **restored** |
| The demo's range of silent power; the count of reports in doubt; probe intervals | Justified by the changed behavior |
| The excuse `receipt_in_transit` | Follows from D3, but is generous: it allows a whole step where the leader errs by half, and excused 23 s of one run |
| The excuse `replaced`; imports during the response time | Justified: no order can take effect sooner |
| Refusals, quorum losses, share lowerings, and `tracking` instead of `delivery` | Stricter |

## Repetition at 8831359

A model that wrote neither the product nor the checks ran the 12 scenarios once. Only a history key in the checker had been
renamed, and the mutation of that check (`decommission`) is still detected. No run violated P1 to P6, and 8 passed both checkers.
After controllers and the leader are killed together, the fleet is now off its order for at most 0.2 s, in samples of 0.1 s.

| Runs | Failure | Cause | Verdict |
| --- | --- | --- | --- |
| 2 | A call delivers 134.6 and 130.4 of 120 kWh, and suspends an order to charge until 5.3 s after its duration. Only the independent checker fails it | Silent sites get no credit, but delivered about 19 and 10 kWh during their faults. The first run had delivered 120.1 kWh 1 s after its duration | No promise is broken: the overrun is within the documented 5 s plus 1%, which the checker does not allow. The excess of 12 and 9% is real, and the page on standby calls does not state it |
| 2 | 0.27 and 0.17 MW below an order of 7 MW, for 13.6 and 13.8 s without a quorum. Only the built-in checker fails it | One site withdrew steps from the last 1.3 and 0.8 s before the quorum was lost. They had offset changes at other sites, which stayed | The product follows D3 and docs/architecture.md. The checker excuses only a receipt in transit, so docs/history.md defines this documented behavior as a violation. **Open** |

Of 31 mutations, 30 were detected. The other scales the call's power by 0.9, which moves the failing 134.6 kWh into the allowed range.
In the last two of these runs, the fleet imported over 3 MW after its leases had ended. The built-in checker excuses that.

| Reviewed change | Verdict |
| --- | --- |
| 1af4746: the release test expects `null` | As strict for stored data. The pattern matches 8 values in each of the 2 archives, all of them sums over reachable sites and all 0. A missing field now passes as `null` there; `TestSumOverNoReadingIsNull` tests the encoding |
| 549b161: a closed spare connection is evidence | Justified, with one narrow error, derived from the source and not reproduced on processes. If a proxy closes the spare and the site is cut off before its next status (2 s), the leader counts a running site as zero from 4 s until its lease ends. The range still includes its power, and shares are unaffected |
| The D2 check requires power until the fallback, and for at least 19 s | Justified: the documented lease also ends 21.7 s after the newest answered report. Fallbacks came 19.7 to 21.6 s after the cut. The check detects power that ends before the fallback, and a fallback at 18 s. Only 2 of the 12 runs exercise it, with 27 sites |

The imports in the outage runs were traced afterwards in one history. The six largest came from sites below their floors, whose
client reserves had been raised during the split. D1 lets such a site charge against an order.

## Repetition at 20d0b51

Another model ran the 12 scenarios once after the last change to the product. No run violated P1 to P6, and 9 passed both checkers.
The two calls again delivered too much (134.5 and 131.1 of 120 kWh). One outage run was again 0.27 MW below its order, for 18.7 s.
Again 30 of 31 mutations were detected.

| Reviewed change | Verdict |
| --- | --- |
| A slow link's readings are dated only after 6 s | Justified. They stay in the spool while every connection is that slow and ends within about 10 s |
| `sumReserve` expects no share in capacity that a raise needs | Weaker where the commitment needs that capacity: **corrected** |
| E5's evidence may be 4.25 s old, and operators' probes are further apart | Justified: the rule allows 5 s, which the simulation still checks |

## A new check at 22c6357, with status streams, gateway feeds and calendar time

Someone who wrote none of the product wrote a new checker, client and scenarios, all outside the repository. They share no
code with `zephra verify`, which judged every run too.

| Promise | What the independent checker requires |
| --- | --- |
| P1 | No charge falls below its active floor, also in a blackout. A discharge command lasts at most 4 s (S2) |
| P2 | The energy truly held under shares covers the commitment. No shown share exceeds it, and no lease is shown as expired within 30 s of its anchor |
| P3 | Versions rise at each site and in real time. Applied floors are the saved ones. A read on any node shows every earlier save. Nothing is saved or read without a majority. A key has one result (R3) |
| P4 | A lease and its discharge end within 30 s. No floor, share or commitment is lowered in a split, and no floor at a silent site |
| P5 | No age of a stored reading, live status or region is understated. A timestamp is at most 1 s late |
| P6 | Each reading is stored once and unchanged, totals match the meters, and the shown reserve is not above the true one |

These are 26 checks, and each detected its own mutation of a history, at 95f6664 and at 22c6357. The client sends each change of
a reserve to all voters and gateways at once under one key, and reads it back from the next node. It also repeats old keys,
and reads from every node throughout. Its changes go into the history, so the built-in checker knows them.

There are 12 written scenarios and 9 random ones. All but one last 80 to 90 s. They have 120 or 240 sites with sigma 1.6,
3 or 5 voters, up to 4 gateways and up to 5% packet loss. They overlap killed, paused and isolated nodes, stale, empty and corrupt disks,
power loss, clock steps, one-way cuts, stopped controllers and blackouts with orders, schedules, signals, calls, raises, drains
and lowerings. Each ran once at 95f6664 or 0917098, and once more, unchanged, at 22c6357.

At 22c6357, all 21 runs passed the independent checker, with 91,935 requests of its client. The lowest charge was 0.5 Wh above
its floor, and the lowest reserve was 1.079 times the commitment. **Three runs failed the built-in checker**, as they had before.

| Runs | Failure | Cause | Verdict |
| --- | --- | --- | --- |
| 2 | A call got 33.1 of 50 kWh (reported as P6), and one 21.4 of 41.7 kWh (as P2), with ample free charge at the sites in contact | 40 controllers froze about 6 s before the call. Their stated power counts as delivered, and the call ends before they return | **An open violation.** b11ac84 also fails the second scenario, but delivers 30.9 kWh, because it credited silent sites nothing. [Two other rules](several-calls.md#sites-that-were-silent-before-the-call) failed too. The page on standby calls now states the limit |
| 1 | `rebalance_half_done` never fired | Paused sites held 23% of the shares, so the fleet was split before the rebalance | The scenario is wrong. It was kept, and a copy that rebalances before the pause passes |

To reproduce the short call, order 25 MW from 120 sites at 1 s, pause a third of them at 8 s for 25 s, order 1 MW at 10 s,
and call 15 MW for 10 s at 14 s. A first attempt passed, because its order ended before the call and the sites had stated that.
The independent checker does not judge a call's energy or the tracking of orders.

Other findings:

- At 95f6664, the independent checker found the true reserve 4.8% below the commitment for 5 s. A region had lost its grid and its
  network together, part of a second had a blackout, and batteries then failed in a third. That exceeds the contingency. The center
  showed no deficit, because it still counted the silent region, as docs/site.md says. At 22c6357 the same scenario passed, because the
  other regions were raised within seconds of the first blackout. Whether that is reported in the 0.2 s before the cut probably decides it.
- A call in a split, beside clients' raised floors, got 1.78 of 2.5 MWh. The built-in checker accepts that, as D1 and D5 do.
- A rebalance that started in a split became inactive after 30 s, with 0 of 55 changes saved, while the fleet was still split and had almost no free charge.
- `--product` with b11ac84 reported every reading as lost, because the runner read them through a new operation. db76d8c addresses that, and was not run here.

One wrong guess: the timestamp check failed readings that were dated 2.1 s early on a link with a delay of 2 s. Their ages were
right, and docs/telemetry.md states that error, so the check now allows the injected delay on the early side. Nobody reviewed that correction.

| Reviewed change | Verdict |
| --- | --- |
| 2dd515e: a sample lies anywhere in the controller's step, `step_ms` | Justified. It widens only the early side of a timestamp, by a time that is measured on the host's clock and not by the dating logic. The age check is unchanged. In one run here, 6,144 of 6,146 steps were under 1 ms, so it allows nothing without a stall |

Not covered: more than 240 sites, and so tickets and the contact checks of very large fleets; mixed versions, several machines,
an accepted clock step, tariffs, `standby_call_in_split`, membership changes, restores, SunSpec and the console.

## Repetition at cd3dfde and ed4be0b

A model that wrote neither the product nor the checker of 22c6357 read that checker, extended it, and added 18 scenarios.
With the earlier 21 and with 14 that reproduce past defects, each of the 53 ran once at a20e29b, cd3dfde and ed4be0b.

The reading found these weaknesses, which are now closed:

- P2 used the higher charge of each linear segment, which favors the product. It now uses the lower one.
- A split was judged only by the count of sites. It is now judged by region and by share too.
- `overlapping` floors were unknown, and a check with no observation passed.
- A live status was bounded only by the next reading. Its age must now also cover the time since its site was cut off.
- Nothing required that a lease needs a majority, or that a cut's shares wait for their expiry (E4).
- Calls, sales and the new `settlement` and `alarms` records were not judged. A call must now get 99% of its energy unless
  over 10% of the sites have a fault. A sale that runs alone must be delivered within 1%, or be named by an alarm after a
  fault of sites, and must be settled at the batteries' energy.

These are 34 checks. Each detected a mutation of a history at ed4be0b. A `stall` record excuses nothing here.

| New scenarios | What they do |
| --- | --- |
| 5 | Three orders a second, so that nodes prolong lapses, with cuts, a paused or killed majority, an isolated minority and leader crashes |
| 2 | A whole region is cut off for 55 s, with and without a contingency, and the leader crashes before or after the expiry |
| 1 | Lowerings beside a paused gateway: twice without a cut, and four times in a split |
| 2 | Readings over links with round trips of 0.6 to 6 s, through reconnects, restarts and a clock step |
| 2 | A call for the whole commitment with almost no free charge, once with a leader crash, a cut and a pause |
| 6 | A drain, a floor or a cut pushes shares toward a region's sold charge, and then ends |

| Commit | Independent checker | `zephra verify` | Requests of the second client | Idle CPU of the shared machine |
| --- | --- | --- | ---: | --- |
| a20e29b | 52 of 53 | 49 of 53 | | Not computed; load averages reached 275 |
| cd3dfde | 52 of 53 | 51 of 53 | 152,015 | 36% on average, 1% at the least |
| ed4be0b | 53 of 53 | 51 of 53 | 153,785 | 56% on average, 7% at the least |

At the last two commits, no run was reported as starved, and no site process stalled outside an injected pause. At ed4be0b the
lowest charge was 0.6 Wh above its floor, and the latest fallback came 27.8 s after its cut. Without a contingency, the first
replacement came 31.6 s after the cut. The calls for the whole commitment got 154 of 150 kWh. A paused gateway delayed a
lowering by 0.8 s, and all four lowerings of the commitment in a split were refused.

| Failure | Commits | Cause | Verdict |
| --- | --- | --- | --- |
| `tracking`: 0 MW for 18.8 s, while two of three voters were paused under three orders a second | All | The nodes stop repeating the envelopes, so every site lapses to zero | **Open.** It is the [stated cost](step-lapses.md#what-remains) of those lapses |
| `tracking`: 0 MW for 5.5 and 6.1 s in `timestamps-after-pause` | a20e29b, in 2 of 3 runs | The same, at one order a second. 323a9ba passed 3 of 3, with half the error energy | A regression. It passed at both later commits, which have a [higher threshold](step-lapses.md#the-burst-threshold-revisited) |
| `tracking`: 0.9 MW off for 3.08 s in a random scenario | a20e29b | A gateway froze 20 to 50 ms after a step, and three of its sites lapsed to their previous 0.95 MW. That the leader counted them at zero is inferred from the size | It did not recur, but no fix is known |
| Independent P2: the true reserve was up to 4.8% below the commitment for 5 s, and no deficit was shown | a20e29b, cd3dfde | The triple loss of the last section. At cd3dfde the center had learned 0.17 of the region's loss of 2.53 MWh before the cut, and at ed4be0b all of it | It exceeds the contingency, and P2 counts a silent site until its expiry. The pass at ed4be0b is no fix |
| `rebalance_half_done` never fired | All | The wrong scenario of the last section, kept unchanged | Its corrected copy passes |

These misses failed neither checker:

- The call beside 40 frozen controllers still gets 21.6 of 41.7 kWh. `zephra verify` now excuses that as a stop without
  evidence, and the independent checker does not judge it.
- A running sale lost 3.4 to 3.5% at each commit after another region expired. At a20e29b the center ramped it down under
  `reserve_overrides_orders`, naming a lack of 16.7 kWh while it showed 45.9 kWh as tradable. By the source, a discharging site
  keeps a minute of its power above a raised share. The leased reserve stayed at half the commitment until the cut ended, 10 s later.
- At cd3dfde, a sale lacked 2.8% in its last 2 s after its shares had moved away, against 0.4 and 0.1% at the other commits.
  Its alarm was clear from 64 s until 91 s, a second before its end. Why it ran out was not traced.
- Those shares moved in steps of about 16 Wh, five times a second at each site, while their new sites charged (a20e29b).

Mistakes, corrected before the last two commits and reviewed by nobody else:

- The new rule for a split by share failed a second call, until it counted released shares as E5 does.
- P2 required at least 1 Wh, which failed the calls for the whole commitment.
- The first four scenarios for shares and a sale moved no share away from it: the region recharged, or got no share. They were
  kept, and two more hold the region at a sold zero.

Not covered: more than 240 sites, several machines, mixed versions, membership changes, restores, tariffs, SunSpec and the
console. The independent checker does not judge tracking, and other trades' discharge counts toward a call's energy in it.
No run showed a lowering that ended as `overloaded`.
