# Share placement

## Problem

The allocator must meet a total and one bound for each region with the least reserve, several times a second, with no
state of its own. Each changed share costs log space and an envelope, and each lowering needs fresh evidence (E5), so
the number of changes matters as much as the placement.

## Structure

For a total S, the bound "at least O outside region r" is the same as "at most S - O inside r". The least S follows by
bisection over the regional sums. What remains is to fill sites under regional quotas, which a greedy pass does at least
cost. Goals, raises and lowerings are this one problem with different bounds for each site: a lowering is a fresh placement
whose ceilings are the confirmed shares. An exhaustive search on five-site fleets checks the least total in the tests.

Only reasoned about:

- A linear-programming solver. It adds a dependency, returns floating-point sums, and does not minimize changes.
- Recomputing the ideal placement in every call. One expiry would change every share in a region.
- Least total by capacity instead of by present charge. It reserves less when regions are unequal, but small regions
  would charge to 100% against their setpoints, and a rebalance would last as long as that charging.

## Number of changes

`TestChurn` runs 4,000 sites for 5 simulated minutes, with 2% offline (254 expiries) and 20 client reserve changes a second.
The figures are share changes.

| Variant | 1200/700/700/700/700 sites, with and without five sites 100x larger | 2000/1000/600/300/100 sites |
| --- | ---: | ---: |
| Release by lowering all sites above a common level | 742-743 | 24,144 |
| Also merge releases below 1/8 of a share (**chosen**) | 536-558 | 3,447 |
| Also cover a deficit without moving share between regions | 547-618 | 4,348 |

- The first guess was that a release would reach only the few sites that had been raised. It does when an expired site
  returns. When the least total itself falls, whole regions sit at one level and each site loses a tiny amount.
- Merging makes the placement less even. After a gradual start (`TestGradualStartSpreadsReserve`), 21.7 MWh of 772.5 MWh
  lie above the ideal placement, against 4.6 MWh without merging.
- The third variant was meant to reduce changes and increased them, probably because it raises large regions that are
  lowered again soon afterward. It was removed without being committed.
- The test's first limit, 5 changes for each expiry (1,270), was not met for unequal regions. There the optimum moves: small
  regions gain charge above their floors, the total falls by about 20 MWh, and the regional goals shift by 66.9 MWh. The limit was
  widened by one change for each 1/8 of a mean share of that shift. The shift is 0.0 MWh for the other two fleets.

## Independent review of the widened limit

The reason for the allowance holds. In that run shares moved by 96 MWh, of which 72 MWh was net movement, and the total fell
by 21 MWh. But the allowance nearly tripled the limit for the only fleet with unequal regions, and it hid a defect.

The control was the same fleet with constant client reserves, where the goals shift by only 7.9 MWh. It made 2,814
changes against the original limit of 1,285, and 1,051 of them were below 1 kWh. The second region sits at its trading
headroom, where each site's changing charge opens a tiny room. A deficit filled all of those before it used the next tier.

| Variant | Constant reserves, seeds 4, 5, 6 | Changing reserves, seeds 4, 5, 6 |
| --- | --- | --- |
| Before | 2,814, 2,445, 2,472 | 3,447, 3,346, 3,020 |
| The headroom tier skips rooms below 2% of the limit | 1,741, 1,309, 1,504 | 3,370, 3,174, 2,926 |
| It skips rooms below one step | 1,379, 1,080, 1,308 | 3,316, 3,124, 2,881 |
| Steps of half a share instead of a quarter | 2,463, 2,232, 2,260 | 3,198, 3,197, 2,874 |
| 2% and half steps | 1,400, 1,040, 1,257 | 3,127, 2,970, 2,772 |
| One step and half steps (**chosen**) | 1,091, 907, 1,060 | 3,040, 2,855, 2,693 |

The final totals changed by less than 0.1 MWh. The other two fleets went from 558 and 536 changes to 432 and 358.
The price is that about two sites replace a lost one instead of four, and that a site can lose trading headroom while
others still have rooms below one step.

The control is now a case of `TestChurn`, with the original limit. Only the case whose optimum moves keeps the allowance.
In every case at most 2.5 changes for each expiry may reverse a site's previous change, so the allowance cannot hide oscillation.

## Defects in the first version

| Found by | Defect | Fix |
| --- | --- | --- |
| Property test, after 386 cases | With unequal costs, a site was released to 0, treated as new, raised and released again, forever. | A release outside a rebalance leaves 1 Wh. |
| Property test, after 49,430 cases | Rooms below 2% of a limit were ignored, so a deficit waited for charging although charge was present. | Such rooms are used when they complete a bound. |
| Review, then a test | A rebalance waited for a site that lost charge after its goal was saved. | Goals apply only within present charge. Deficits alone cause charging. |

Each property now passes 200,000 cases (`-rapid.checks=200000`). The default is 100 cases, so each defect also has its own test.
Four deliberate errors in `lower.go`, such as counting unconfirmed grants, each made tests fail.

## Speed

The aim was a few milliseconds at 100,000 sites. Calls that change little meet it; calls that change most shares do
not ([figures](#planning-time)). The profile is flat: passes over the input, and allocating and clearing
scratch arrays. Reusing those arrays needs a planner object and was not tried.

## Planning time

Milliseconds for one call, as the range of three runs of
`go test -p 1 -run '^$' -bench . -benchtime 500ms -count 3 ./internal/control/allocator ./internal/control/dispatch`
on a shared 32-core AMD EPYC machine at load average 15 to 25. Each call uses one goroutine.

| Call | 4,000 sites | 100,000 sites |
| --- | ---: | ---: |
| `PlanRaises`, no change needed | 0.13-0.22 | 2.9-3.5 |
| `PlanRaises`, one site expired | 0.31-0.33 | 6.3-9.2 |
| `PlanRaises`, 30% of sites expired | 0.52-0.59 | 13.0-15.2 |
| `PlanRaises`, the same with too little charge | 1.9-2.2 | 47-63 |
| `PlanRaises`, while sites charge | 0.35-0.41 | 6.8-9.4 |
| `PlanLowerings`, no change needed | 0.13-0.17 | 3.3-3.9 |
| `PlanLowerings`, 30% of sites returned | 0.67-0.79 | 17.3-18.8 |
| `ComputeChargeEffects` | 0.02 | 0.4 |
| `ComputeGoals`, equal costs | 0.53-0.61 | 12.6-14.5 |
| `ComputeGoals`, all costs distinct | 1.24-1.41 | 41-57 |
| `Split` | 0.11 | 2.2-2.3 |
| `Adjust` | 0.09-0.10 | 2.0-2.1 |

## Responses and step sizes

A site's limit is the largest share that it can hold and deliver.

| Event | Response |
| --- | --- |
| A site is silent | None until its lease expires (E4). |
| Deficit: expiry, failed battery, reduced limit, lost charge | Other sites are raised, in steps of half a proportional share or more, room permitting. |
| A site has no share | It gets its proportional part of its region's reserve. |
| Surplus above 0.5% of the required total | Released down to the least total from the most over-allocated sites, in steps of 1/8 of a share or more. A fully released site with a positive weight keeps 1 Wh, so that it does not count as new. |
| A move between regions would save more than 0.5% | The receiving regions are raised. The surplus is released after they confirm. |
| A site has lost charge below its grant | Lowered to the present charge, once other sites cover the commitment. |
| No site was renewed for 15 s, as in an outage of the center | Expired sites are not replaced for 30 s after renewals resume. They still enforce their shares. |
| A [standby call](../docs/standby-calls.md) is active | Only the call lowers shares. |
| The fleet is split | Nothing can be lowered (E5), so first shares, moves and replacements for a reduced limit wait. |
| Rebalance | Sites are raised to their goals within present charge. The others are lowered as confirmations arrive. It ends without waiting for batteries to charge. |

A lowering never gives up a bound that is met, and none is planned while the confirmed sum is below the commitment.

A bound beyond capacity is met as far as capacity allows:

| Fleet | Result with `largest_region` |
| --- | --- |
| One region | Only the required total is reserved. |
| One dominant region | The other regions are reserved up to their limits. The dominant one holds only what the remaining bounds need. |
| No region's loss can be covered | Every site is reserved up to its limit and cannot trade. Set the contingency to `none` or to MWh. |

If a raised base needs capacity that a share occupies, the excess is withdrawn once other sites hold it. If their limits
cannot meet the contingency, only the commitment delays that.
