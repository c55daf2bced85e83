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
not ([figures](../docs/allocation.md#planning-time)). The profile is flat: passes over the input, and allocating and clearing
scratch arrays. Reusing those arrays needs a planner object and was not tried.
