# The yearly cost of accounting modes and contingency settings

## Method

`zephra backtest --fleet`, with forecasts, on a 1:100 model of the fleet: 40 sites, 24 MWh, a 6 MWh commitment, and regions
of 12, 7, 7, 7 and 7 sites. Capacities are lognormal (sigma 0.5), durations 2 to 4 hours, and client reserves 10% to 30%.
Each region has one tariff (Con Edison, SCE, FPL, PG&E B-19 and E-20), and the five tuning loads of docs/planning.md alternate.
There are no wholesale prices. Without a commitment the net saving is 1,526,221 USD a year.

## Cost in USD a year, and as a part of that saving

| `contingency` | Held, MWh | `stacked` | `overlapping` | `overlapping`, first allocator |
| --- | --- | --- | --- | --- |
| `none` | 6.000 | 294,434 (19.3%) | 41,594 (2.7%) | 188,214 (12.3%) |
| 1 MWh | 7.180 | 349,675 (22.9%) | 88,572 (5.8%) | 190,601 (12.5%) |
| `largest_region` | 7.725 | 384,420 (25.2%) | 133,505 (8.7%) | 208,365 (13.7%) |

Multiplied by 100, the defaults cost 38 million a year, of which the regional contingency is 9 million. `overlapping` would
save 25 million of it. The defaults stay: `overlapping` promises the same energy twice, and without the contingency
a regional cut takes the leased reserve below the commitment.

The first run exposed a defect. Under `overlapping` a share is free up to the site's base, but the allocator filled cheap sites
beyond their bases while other bases were unused. It now fills bases first. A release does not yet follow that order, so
after churn it takes a rebalance to reach these figures.

Shares are placed once, by each site's mean cost, and this is one random fleet. Placing them each season was not tried.
