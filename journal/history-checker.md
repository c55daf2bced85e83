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
