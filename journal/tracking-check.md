# Checking that power stays on the order

## Problem

`zephra verify` counted the first instant at which power passed through an order. It called an order infeasible when the
center's own charging was in the way, and it allowed for whatever the center could not observe. It also accepted a clean
history after five kinds of corruption.

## The same histories under both checks

Each row is one run of the programs of 74a05a9, on a shared 32-core machine. The first four use the scenario of that name with
400 sites in 20 processes; `held-order` lacks its two future starts, which that commit cannot express. The old check passed
those four.

| Scenario | Old check | Off target | Error energy | Overshoot | Violations |
| --- | --- | --- | --- | --- | --- |
| `held-order` (25 MW) | p99 43 ms | 30.0 s, longest 12.7 s | 20.0% | 6.9 MW | 3: zero power in a 14 s pause and a 13 s cut, 2.6 MW in a 2 s delay |
| `long-outage` (25 MW) | 25 ms | 88.0 s, 40.2 s of it infeasible | 73.7% | 32.6 MW | 3: zero power under live leases, twice; an import of 271 ms at the return |
| `two-regions-cut` (25 MW) | 35 ms | 36.1 s | 53.3% | 15.1 MW | 2: -7.9 MW for 35 s |
| `three-failures` | p99 635 ms, 8 infeasible | 22.4 s, none infeasible; settling p99 2,477 ms | 18.4% | 5.3 MW | 1: 4.1 s at the crash |
| `small/regional-cut` | | 14.0 s | 18.2% | 0.5 MW | 1: charging for a second contingency |
| `small/every-action` | | 45.9 s; settling p50 4,487 ms | 12.4% | 1.7 MW | 2 |
| `small/stopped-controllers` | | 24.5 s | 14.4% | 2.1 MW | 2 |
| `small/steady` | | 1.1 s; settling p99 3,550 ms, first crossing 23 ms | 0.6% | 0.5 MW | none |

## Decisions

- **One evaluator.** Package `tracking` takes targets, power and a function that gives a site's state at a time. The history
  checker and the deterministic simulation differ only in how they fill those in.
- **Limits are evaluated only off target**, at most every 100 ms. A target that is met is feasible. Exact ranges for all
  times would need a sweep over every battery segment, for a figure that is judged in seconds.
- **An excuse bounds power, not only time.** Excusing the time of a fault would have passed the first row. Holding a silent
  site at its actual power, as the old check did, passes it too. A silent site is therefore held at the power that it had
  when it fell silent, unless the target is newer than the silence.
- **A pause is a stop without evidence**, because the center sees what it sees in a cut. A kill is not, unless the site was
  already out of contact. The excuse ends with the lease.
- **Replaced targets do not count toward the 3 s.** At 500 orders a second no fleet meets any of them. They still count in
  every figure, and they pause the 3 s without restarting it, so that halved orders are found.
- **An import may last for the response time.** Moving power between sites is not atomic. The old swing at a mass reconnect
  lasted 271 ms, which is near that limit, so the report also has `worst_import_mw`, and the test requires zero.

## The five corruptions

| Corruption | Why it passed | Now |
| --- | --- | --- |
| Orders halved | Only an order undelivered for 10 s was a violation | Time off target runs on across changes |
| Timestamps in 1970 | Only their presence was checked | Each is compared with the true time of its reading |
| Orders refused with a quorum | Any fault of one node justified any refusal, and faults within 10 s of each other counted as simultaneous | Only a lost majority does |
| A share lowered 8 s into a split | The proposal was dated by the previous anchor, up to 7 s earlier | Without a fault it is at most 0.5 s older than its envelope |
| Shares raised 3 s into a cut | The check was off for 30 s after a rebalance or a commitment change | A rebalance explains only its own phase of raises, up to what the other sites can give up |

## Cost

On a scripted history of 4,002 sites and 600 orders in 10 minutes, the evaluation took 7.0 s, and 11.6 s with the fleet off
target throughout. Each is one run on a busy machine.

## The excuse for a receipt in transit

With timetables, `three-failures` at 400 sites kept an error of 142 kW, and in a second run 121 kW, from the cut until the north's
leases ended. Its tolerance is 45 kW. In the second run, two sites had reported within 0.1 s before the cut, and they explain 57 kW.
The rest is not explained. No protocol can tell whether such a report's receipt arrived, so that step is excused. The first
version of this excuse read a report's power at the report's own instant, which in a scripted history included the fault's
effect. Four tests of the checker then failed.

## In the deterministic simulation

| State | Seeds until about 20 had failed |
| --- | --- |
| Before timetables | 53 |
| With timetables and statements | 84 |
| With shares granted against present charge | 215 |
| Checker: a charge order may be followed by other charging; a retired site leaves the sum | 380 |
| Product: a recharging site gets no setpoint. Its setpoint had equalled the forced power, so it imported for up to 2 s after reaching its floor | 697 |
| Product: an order may use all charging power above a demand limit, not only what lasts a minute | 859 |
| Checker: a silent site's recharge may end; charging for the commitment has 3 s to stop | 1,422 |

Other changes landed between these rows. Two early guesses of the checker were wrong. It timed orders by the leader's wall clock,
where the fleet uses the voters' median. Of several orders that may be in effect, it judged only the nearest, although another
can be in effect and infeasible.

About half of the last 20 failures begin within 4 s of an election, and in seeds 262 and 1418 the error equals the power of silent
sites. A new leader therefore seems to lack their newest statements. Seed 1238 is a false alarm: charging for the reserve
happened to equal the charge order that had just ended. The others are not traced.

## The 10-minute cut

One run of `long-cut` with 400 sites missed its target: 206 orders and 100.6 s were infeasible, and a further 244 s were excused as
`site_floor`. The center placed a second contingency, 78.7 MWh of shares on the 85.3 MWh that the reachable sites held above their
bases. In a split only raises of client reserves are saved, and no share is lowered, so each raise then forced a recharge at
rated power: 16 of 58 MW after 100 s, and 41 MW after 600 s. That run kept the 20 reserve changes a second of the full size, which is
ten times the rate for each site.

The run also showed an error of the checker. It took a silent site's share at the start of its outage, which for an early cut was
merged with the site's start-up, and so called seven correct refusals unjustified.

## One fault at a time

`TestSingleFaultTracking` first failed 7 of 4,000 seeds. Six were errors of the checker. After an order's end it had expected
other sites to offset a silent or recharging one, and it had not allowed the fleet to make room for a future charge order. It had
also held a site at its old power after a late envelope had given it a new lease.

At 8311a5a, 17 of 20,000 seeds fail. They are grouped by symptom, and only the last row is traced.

| Seeds | Symptom |
| --- | --- |
| 1879, 8709, 9863, 15012, 18456 | Sites behind a delaying, reordering link are miscounted |
| 9898, 11228, 14191, 15984, 16919 | The error exceeds the last power of a stopped controller. Its timetable may hold an order that was later replaced |
| 4512, 11267, 13106 | A battery fails, and the fleet imports for about 1 s |
| 17755, 19868 | Power remains after an order's end |
| 5308 | An import of 1.5 s, 20 s into a cut |
| 3824 | A future step was in doubt at a cut. The excuse covers only steps that have taken effect |

With saved statements and datagrams (d5813d9), 9 of 12,000 seeds fail. All nine were read, and no excuse was widened for them.

| Seeds | Cause |
| --- | --- |
| 2796, 2980, 4251, 8008, 9195 | All voters lost power. For 0.8 to 3.2 s, until the sites are back, the new leader has no status of them and does not know which recharge. |
| 2049, 8140 | A controller stopped without evidence, and its timetable held an order that was later cancelled. The excuse does not cover that order's power. |
| 9355 | A battery failed, and its controller noticed at its next tick. A regional charge order made that an import for 1.5 s. |
| 3627 | The fleet charges after its last order has ended. The reason was not traced. |

## The exact rules

Tracking compares the batteries' true power with the target of each scope, which is the fleet or a region. The target is
its active order, or else the sum of its accepted schedules, plus its signal. A signal value counts like an order.
A scope is on target within 1% of the target, or within 0.05% of its rated power if that is more. Power that passes through
this band for less than 100 ms does not restart the 3 s limit. An import may last for the run's response time, which is
100 ms plus two round trips; one that a charge order left behind has 3 s to end.

An order is the target from its scheduled send time, or from its future start. That includes an order that the center refused
although it had a quorum. After a reply that leaves the outcome unknown, either that order or the previous one may be met.
When an order ends, and no plan and no present or future order applies to its sites, their power must stop. A charge order
may give way to other charging.

A target is infeasible only while the leased batteries could not sustain it for one 4 s command, within their ratings, their
meter limits and the floors that their charge has reached. A site without a lease counts at its actual power. A share that
the center raised above a site's charge is not a reached floor, so the charging that it causes is an error.

`tracking.excused` lists each time that would otherwise count toward a violation. An excuse changes no figure, and it covers
only as much power as its cause explains.

| `reason` | Cause |
| --- | --- |
| `site_floor` | Sites recharge to their own floors, and the others cannot make up for it. |
| `commitment` | All free charge in reach is less than the commitment. After an outage of the center, absent sites first have one lease period to return. |
| `no_quorum`, `no_contact` | The target needs new setpoints at sites that the run has cut off, delayed or stopped, or the run has disabled a majority within the last 2 s. If the target was sent over 3 s before that fault, those sites must still follow it. It also covers a silent site that charges for a client reserve which it could not acknowledge. |
| `lapsed_lease` | Leases ended during such a fault. |
| `stop_without_evidence` | Controllers were paused, or controllers or batteries failed while out of contact. The excuse is limited to their power and ends with their leases. |
| `receipt_in_transit` | Contact ended within one round trip and 100 ms of a report, so the center cannot know whether its receipt confirmed the site's last step. The excuse is limited to that step and ends with the lease. |
| `replaced` | The target was replaced within the response time. |

## Two wrong excuses after a long outage

At 86da387, `TestFleetTracksOrders/long-outage` failed in one CI run. It accepts only `lapsed_lease` as an excuse, and got
`no_quorum` and `commitment` for under 0.1 s after the two outages. Six runs side by side on two cores showed the first once
and the second five times. A site in fallback gets its lease one round before its setpoint, because only a leased site
states what it can deliver. Under load that left 5 to 100 ms in which the leased sites could have met the order.

| Excuse | Error of the check | Correction |
| --- | --- | --- |
| `commitment` | It outlasted a shortage by 3 s, and a fleet that is cut off has no charge in reach. So after the cut, 6 s without power would have passed | An ended shortage excuses only charging. The 3 s limit now starts at the end of the cut |
| `no_quorum` | It named the lapse only while some site still had no lease | A lease that was missing in the last 3 s of the same silence counts too. The excused power is the same |

Limiting the first to imports under a discharge target was too narrow: in 1 of 400 seeds the fleet was still charging for
the commitment beyond a charge order. The test is unchanged, and twelve more runs, six at a time on two cores, had only
`lapsed_lease`.
