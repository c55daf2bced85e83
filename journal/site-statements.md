# Timetables and site statements

This replaces the design in silent-site-dispatch.md. Its rules for confirming a step were replaced in turn: see step-lapses.md.

## Problem

At 74a05a9 a site suspended its setpoint 4 s after its last answered report, so that a cut and a stopped controller looked
alike. A network stall of 3 s therefore cost 74 to 78% of a held order. Sites counted refusals to guess at an outage of the center, the
leader guessed at the same from the time of the previous entry, and it modelled the regulator a second time to predict
silent sites. Each guess had a case in which it was wrong: a revoked site took its refusals for an outage, and ran on for 22 s.

## Design

- An envelope holds a timetable: the setpoint and up to three later changes, relative to its anchor. The leader dates each anchor from the
  bounds that statuses give of the site's clock. It intersects them over time, because the middle of one delayed status can be seconds off.
- Each status holds a statement of the site's power if it hears nothing more. The site computes it by running a copy of its regulator.
- The leader treats a silent site as one whose range is the single stated value. The same solver then saves that value as the site's setpoint,
  so the outcome is the same whether or not envelopes still arrive. There is no separate revert.
- A close without Goodbye, within 3 s of the newest status, is evidence of a stopped controller. A later one is not: after a cut,
  a retransmission to the abandoned socket causes a reset, and 1,200 running sites would be counted at zero (reasoned).

## The cut between a step and its acknowledgement

No protocol makes both sides agree when any message can be the last. The options only shape the disagreement. The figures are calculated for an 80 ms
round trip and a cut of 30% of the fleet.

| Option | Cut of a region | Stall of the whole network or center |
| --- | --- | --- |
| Steps are final | 30% of the step for a lease, if the cut falls in 40 ms after an order: 8% of cuts at 2 orders a second | No effect |
| Confirm each acknowledgement at once | The same, 40 ms later, because all sites are in phase | Loses a step of the last 80 ms |
| Infer the time of the cut from the spread of the last reports | Depends on where the link broke: the doubt is 0 to 80 ms | No effect |
| The next periodic report's Receipt confirms | 4% of the region in doubt | Loses a step of the last 2 s |
| Chosen: the same, but a step after 4 s without one is confirmed by an early report, spread over 8 round trips (0.1 to 0.7 s) | 4% in doubt under frequent orders, up to 12% just after an isolated one | Loses an isolated step of the last 0.1 to 0.8 s |

A site answers the confirming Receipt with a status. Until that arrives the leader counts the middle of the two stated powers. About half of those
sites got the Receipt, so the errors cancel as the square root of their number. In a small fleet one site in doubt is more than the tolerance.

The cost of provisional steps: if all replicas die within that window after an order, the sites return to the previous order. 74a05a9 kept the new one in
that case, but only if the nodes refused connections.

## Wrong guesses

1. **Any Receipt may confirm.** A node that is cut off with its sites answers them until it notices the lost quorum, so it confirmed steps and renewals that
   no leader knew of. "Isolated minority" was off for up to 6.2 s in 30 seeds. A node now holds a Receipt until a majority has echoed the batch with that report
   (for a report that confirms no step: a batch of the last 250 ms). That alone gave 4.3 s in 100 seeds.
2. **Renewals can be provisional like steps.** In a real run, a site that had contact for 0.7 s between two outages stopped at its old lease's end, 4.3 s before it reported fallback.
   Ending the lease there too was honest, but one lost Receipt still put 4 to 6 s in doubt ("cut": up to 4.0 s, over the test's limit of 3 s), and a first
   lease lasted under a second. Now a lease also ends 21.7 s after the newest answered report. That is the remainder of a lease whose anchor is three reports older,
   so renewals no longer matter, and one Receipt decides 2 s ("cut": up to 2.3 s). A cut-off site holds its order for 19.7 to 21.7 s instead of about 20 to 28 s.

## Result

`TestDeliveryDuringFaults`, 100 seeds: 16 sites, an order of 20% of rated power, a fault at sites with 30% of rated power, outages of nodes for 12 s.
Time is the seconds, of 40, for which the fleet was over 2% off, as median (maximum). Error energy is the mean, in seconds at the order's power.

| Fault | Time, 74a05a9 | Time, now | Error energy, 74a05a9 | Error energy, now |
| --- | --- | --- | --- | --- |
| Silent center | 10.9 (11.8) | 0.0 (0.0) | 9.69 | 0.00 |
| Cut before the acknowledgement | 3.4 (3.7) | 1.6 (2.4) | 1.40 | 0.39 |
| Round trip of 2 to 4 s | 4.5 (8.0) | 0.0 (0.0) | 0.53 | 0.00 |
| Isolated minority | 2.1 (3.2) | 0.6 (2.2) | 0.15 | 0.06 |
| Recharge ends during a cut | 1.4 (3.6) | 1.2 (3.2) | 0.27 | 0.19 |
| Rolling restart during a cut and a recharge | 1.4 (3.3) | 1.0 (2.5) | 0.24 | 0.16 |
| Silent leader | 0.2 (2.9) | 0.0 (0.0) | 0.06 | 0.00 |
| Cut of 10 s | 0.5 (2.3) | 0.0 (0.0) | 0.04 | 0.00 |
| Downlink cut | 0.7 (1.7) | 0.4 (1.0) | 0.04 | 0.03 |
| Killed controllers | 0.2 (0.8) | 0.2 (0.7) | 0.02 | 0.01 |
| Recharge ends during a pause | 1.3 (3.0) | 1.3 (3.2) | 0.21 | 0.20 |
| Killed center | 0.0 (0.0) | 0.0 (0.0) | 0.00 | 0.00 |
| Killed majority | 0.0 (0.0) | 0.0 (0.0) | 0.00 | 0.00 |
| Restart during a cut and a recharge | 1.3 (2.8) | 1.2 (3.0) | 0.20 | 0.20 |
| Uplink cut | 0.2 (1.4) | 0.5 (1.2) | 0.02 | 0.03 |
| Cut and killed leader | 0.3 (2.1) | 0.5 (2.2) | 0.03 | 0.05 |
| Cut | 0.3 (2.1) | 0.6 (2.3) | 0.02 | 0.05 |
| Pause after an order | 0.4 (1.0) | 19.1 (20.6) | 0.02 | 3.26 |
| Restart during a cut | 1.9 (22.0) | 16.7 (32.1) | 0.37 | 4.63 |
| Leader killed after paused controllers stop | 0.2 (1.4) | 19.2 (19.8) | 0.02 | 4.81 |
| Paused controllers | 0.2 (1.4) | 19.2 (19.8) | 0.02 | 4.81 |
| Raise through an uplink cut | 32.3 (33.6) | 32.2 (33.6) | 40.93 | 45.73 |

The three rows with paused controllers and the restart during a cut got much worse, and the test's limits for the first three rose from 1.5 or 2 s to a lease.
The limits of four other rows fell. A frozen controller and a cut link look the same, and the two designs choose opposite
answers. Evidence that was considered:

| Evidence of a freeze | Why not |
| --- | --- |
| TCP acknowledges, but the controller does not answer | A proxy, which cellular networks often have, acknowledges for a cut link too. That would turn the common fault into the wrong answer. |
| A kernel timer kills a controller that misses its tick | It also kills healthy controllers on an overloaded host. |
| A second process that closes the socket | It covers SIGSTOP, but not the frozen or unpowered host that SIGSTOP stands for. |

The API shows the power of unreachable sites as a range that includes zero, for that reason.

## Later findings

- **One site in doubt is too many in a small fleet.** At 400 very unequal sites and 2 orders a second, one run stayed 142 kW off for a whole lease. Every
  confirmation is such a risk, and under frequent orders it gains little, because the confirmed setpoint is soon outdated anyway. The first remedy let a
  Receipt only prolong the step. That spread the withdrawals after a cut over 2 s, and each lost Receipt moved one: the three failures at 4,000 sites had a settling p99 of
  1,664, 1,354 and 1,675 ms (1aac137). Now a frequent step is confirmed by an extra report once it has lasted 1.3 to 2 s, so all cut-off sites withdraw together.
- **Statements in memory are not enough.** In 5 of 14 traced seeds that missed their order, the leader had no status of a silent site: all voters had restarted, or the one
  repetition of old records was lost. The leader now saves the statement of a site that has been silent for 3 s.
- **A lower bound is no estimate.** A node publishes a record again when it closes the silent connection after 15 s. Converting it between clocks subtracted 1% of its age,
  so the leader replaced the power of expiring leases 0.15 s early, and a 400-site fleet was up to 1.6 MW high for 2 s.
- **An old envelope at a reconnect** reset the contact limit to its own, nearly expired lease, so a site fell back 1.4 s after its renewal (seed 1339 at c3feb03).
- If a region is cut within about 100 ms after an order, its step is in doubt until it is withdrawn: 1.4 s after an isolated order, and 2.6 s otherwise. This remains.
- **A cut during the extra report is the remaining bad case.** At 2 orders a second, 5.6% of all instants fall 1.3 to 2 s after the newest order. Seed 16 of the three failures
  cuts the north at such an instant. Two runs stayed 3.4 and 6.6 MW off for the whole lease, so the errors of the sites in doubt did not cancel. A later confirmation would
  make this rarer, but a stall would then lose an older step. A wider window would make it smaller and more frequent, and still above the tolerance of 0.4 MW. Neither was built.
- **A controller that dies together with its node** left no evidence, and the fleet was off for 8.4 and 8.9 s of a 40 s run (24 of 100 controllers and the leader killed). The close of
  its spare connection now counts, and the same runs are off for 1.8 and 2.0 s, most of it from an earlier cut. A proxy may close an idle connection, so this evidence
  changes only the power that is counted if no further status arrives.

## The three rules on 40 seeds

With the extra report, seeds 15 to 17 of the three failures had a settling p99 of 3.1, 12.0 and 1.6 s (6bd29ab), which is worse than before it. So all three rules ran
on seeds 15 to 54, shortened to 34 s, with 4,000 sites in 20 processes. Each run had one 8-core machine, which was overloaded: the median order took about 0.2 s instead of 0.08 s.
A timeout of 70 s ended 22 of the 120 runs. The one log that was read was waiting for convergence. The figures are each run's slowest order, in seconds.

| Rule | Completed runs | Minimum | Median | Maximum |
| --- | ---: | ---: | ---: | ---: |
| An extra report once a frequent step has lasted (kept) | 31 | 0.8 | 2.5 | 12.3 |
| A Receipt only prolongs a frequent step | 30 | 1.2 | 2.3 | 7.2 |
| Every periodic report confirms | 37 | 1.1 | 2.7 | 15.6 |

No rule comes near 1 s, and the medians do not separate them. The guess that withdrawing together would meet the target was wrong. Prolonging has the shortest tail
in both comparisons, and is the better starting point. It was not restored only because the 100,000 seeds and the promise check ran with the present rule.
One run violated `tracking` (0.65 MW off for 4.3 s, before any fault; not traced), and three had [a misdated reading](reading-dates.md).
