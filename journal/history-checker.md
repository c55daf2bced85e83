# Checking promises without the ledger

## Problem

The checker may not read the center's ledger, yet several rules are stated in its terms: pending floors, confirmed
contingency, "replaced". Each check needs a form that correct behaviour always passes and that a real bug fails.
Each has a scripted violating history, and most have a nearly identical passing one, in `internal/verify/promises_test.go`.

## Linearizability

Under a Zipf load, a failover leaves hundreds of requests open on one site's client reserve. Porcupine with a plain
versioned register did not finish. Measured once each on 800 linearizable operations (25% saved writes, 5% unknown):

| Concurrent requests, about | Plain register | Pruned |
| --- | --- | --- |
| 5 | 5 ms | 1 ms |
| 10 | 73 ms | 1 ms |
| 20 | stopped after 20 s | 5 ms |
| 200 | not run | 47 ms |

Four prunings were added together, and not measured separately:

- Saved writes must follow in version order with no gap.
- Of the reads of a value that one write produced, only the first to return and the last to be sent matter.
- No write may follow until those two reads are placed.
- An unknown write that no read returned is dropped.

A test compares pruned and plain results on 5,000 small random histories. The search is still exponential in concurrent
unknown writes that were read: 2,000 operations at 200 concurrent took 4 s. A timeout counts as a violation.

## Pending floors

A pending floor that follows the charge exactly would make any self-discharge a violation, so it follows 0.005% of
capacity below, a fifth of the site's guard band. Once the charge passes the target by that much, the target binds exactly.

The first version raised the floor to the lowest charge before the next envelope. The test "pending floor during an
earlier command" gave a false alarm of 19 Wh: a renewal had arrived while the old command was still running. The
floor now allows for that command's whole timeout.

## Injected battery events

The first version excused the whole share of a site with an event. The test "share moved onto the client's energy"
then missed a 50 kWh deficit. Only the share that the event destroys is excused now.

## A raised commitment (reasoned only)

Letting the requirement follow the enforced total is unsound: a lowering saved before the raise can reach its site
afterwards. After one lease no leased site can still receive one, so the checker waits 30 s and uses the leased total.
A read that shows the commitment as enforced binds at once.

## Early replacement (reasoned only)

"No share rises during the 35 s" is unsound under load: churned sites expire, client reserves displace shares, and the
allocator moves shares between regions. Putting a cause in the envelope would make the checker trust the center.
The checker instead subtracts twice every loss that it can see from the fleet's net raise, and allows 25% of the silent
shares plus 2% of the commitment. It catches a regional replacement 0.9 s too early. It cannot catch one for a single
small site; the ledger's and the allocator's own tests must.

## Feasibility

An order counts as infeasible by physical limits, whatever its latency was. The first guess, a 6 s horizon, exceeded the
site's 4 s command timeout and would have dropped feasible orders from the headline. It is 4.5 s.

A separate script summed battery power just before each next order in a 40-site regional cut. It found 23 of 83 orders
undelivered, and the checker had counted 23 as infeasible. The fleet was charging at a constant 2.0 MW, then 3.2 MW, throughout those orders.

## First real runs

The five small scenarios and the 4,000-site regional cut (100 sites a process, 262 MB of history, checked in 2.3 s) broke
only P5. History reads understated the staleness of stored readings by 1 to 8 ms: 564 times in the large run. The
tolerance stayed at the API's resolution of 1 ms. Adding the drift bound in the API left 2, both for readings under 0.3 s old.

## Peak shaving in fallback

The first rule for sites with meter limits only compared the discharge with the load. A review found that it passed any charge,
any discharge up to the load and a command of any length, even with only an export limit set. A site that kept its setpoint in
fallback would have passed. Floors were not affected, because their check is separate. The history now has the limit itself,
and `TestFallback` has a case for each of the three.

## The checks and their tolerances

Charge is piecewise linear, so P1 and P2 are evaluated exactly, on both sides of every change. A fault excuses the
system from `start` to `end`, and obliges it only from `applied_at` to `undo_at`. A request that overlaps the edge of
a fault may therefore end either way. A change with an unknown outcome may take effect at any later time, or never.

| `promise` | Violation |
| --- | --- |
| `P1` | Charge is below the active floor. A pending floor follows the charge up, 0.005% of capacity below it. An injected battery event makes the floor pending again. |
| `P2` | The held shares sum to more than 1 Wh below the active commitment. A site's held share is its charge above the active base, up to its share. |
| | The leased sum is below it, although the lost sites were within the contingency then confirmed. |
| | A standby call gets less than its energy although the sites without a fault had it, or at its deadline the commitment is missing and the fleet does not charge. A call lowers the required sum by its energy. |
| | Shares rise within 35 s of a cut's start by more than 25% of the silent shares plus 2% of the commitment, beyond what expiries, deficits and displaced shares explain. |
| `P3` | A site applies a version that is not higher, an anchor of another boot, or floors other than those saved at that version; or it never applies a saved change. |
| | A change is saved without a majority, or at a version no higher than that of an earlier saved change. |
| | The requests on one client reserve, or on the commitment, are not linearizable ([Porcupine](https://github.com/anishathalye/porcupine)). A search that takes over a minute also fails. |
| `P4` | A lease lasts more than 30 s from its anchor or from a cut, or a battery follows a setpoint without a live lease. |
| | A lowering is saved wholly within a split or its site's outage, or a share is lowered more than 6.5 s into a split. Splits count by sites and by share. |
| `P5` | A shown timestamp is wrong by over 1 s more than the run's delays and clock steps explain, or a staleness is below the reading's age when the request was sent. The fleet summary counts more sites than can have had a status within its staleness. |
| `P6` | A reading is lost, duplicated, altered or unknown; or energy totals differ from the meter between a site's first and last readings. |
| | A standby call releases more than its energy plus 0.5 s of its power, other than to replace a loss. Orders take energy during a call that ends short. |
| `allocation` | Shares are not replaced, as far as charge and orders allow, at the end of a cut of 50 s or more; or over 2% of surplus remains at the end of the run. |
| `renewal` | A site that no fault affects is not renewed for 9.5 s, or for 25 s while a minority of the center is disturbed. |
| `refusal` | A refusal has no cause in the 10 s before it. Lost contact or a fault of a minority justifies only a lowering's refusal, and capacity only a raise's. |
| `tracking` | Power is off a feasible target for over 3 s, or the scope imports against a discharge target, without an [excuse](../docs/history.md). |
| `convergence` | A site that is neither retired nor revoked has no lease at the end of the run. |
| `event` | The history has fewer events than the scenario. |

A promise from P1 to P6 that the run exercises, but that has no observation in `checked`, is also a violation.

A raised commitment becomes active when a read shows it as enforced, or when the leased reserve covers it 30 s or
more after it was saved. Share that an injected battery event destroys is excused for 50 s, and then until the commitment is met again.

- A history with several clocks is refused unless [probes](../docs/multi-machine.md#clocks) relate them.
- Settings other than the commitment must be constant, and no site may be added, during the run.
- An envelope does not say why a share rose. Early replacement is found for a large cut, not for one small site, and
  only in part while a rebalance is raising shares. Missing replacement is not checked when another fault
  starts or ends in the cut's last 50 s.
- The age of a live status is bounded only while its site is cut off, delayed or stopped. So is that of the fleet
  summary's inputs. The staleness of regions, orders, energy and earnings is not recorded.
- In fallback a site may discharge the load above its limit, and recharge what that used. The checker takes the load and the limit from the site's own records.

## Time to check a history

`go test ./internal/simulation/history -bench .` times the writing of a record. Checking 60 s with one order a second, from
memory, takes 0.5 to 0.7 s for 4,002 sites (0.8 million records) and 16 to 24 s for 100,002 sites (20 million records,
6.1 GB allocated): three runs of `go test ./internal/simulation/verify -bench . -benchtime 1x` on a busy 32-core AMD EPYC.
