# Allowances in the order of the claims

**Problem.** Independent testers (models) showed about twelve bugs with one cause. The division of a limit had its own model of
dispatch: five tiers, one of them for all trades, and none for awards, for charging or for a trade of the limit's own scope.
Each bug has a file in [bugs/limits](bugs/limits).

## The division

The options were compared by reasoning, and only the last was built.

| Option | Result |
| --- | --- |
| Add a tier for each case | A tier is a power for one site. A trade is a power for a set of sites, of which a nested limit may hold some back, and some may be outside the limit. |
| Run the dispatcher without limits, and rank its setpoints | It would choose sites that an inner limit blocks, and ask the limited sites for power that the others could deliver. Its pooled setpoints would move allowances at each signal. A setpoint also has no rank if a sale and a signal add up. |
| Take dispatch's targets | They are curtailed to the reach that the present allowances give, so an order beside an award could never grow. |
| **Take each site's demand from dispatch's steps, and fill each trade by rank** | Chosen. |

`describeLimitedSite` calls the functions with which dispatch describes a site, on the range that the site would report without an allowance.
What a step forces or prefers gets that step's rank. Trades come from the saved claims. For each rank, inner scopes first, the
divider raises a trade's sites until they and the sites outside the limit cover it. It uses their power in dispatch's order: sustained,
under the demand limit, and then all. Before those it takes what the sites already run, so a new limit interrupts nothing, and then the allowances that they have.
The rest is proportional, so a trade that fits the proportional allowances moves no allowance, and the next order still finds them in place.

The first version let each limit give up the whole surplus of a claim over several limits. They divide at the same time, so an award
of 900 kW over four limits fell to 600 kW. Each now gives up only its part.

Random nested limits, sales and orders then showed allowances that moved without end in 11 of 400 seeds, some with a sale 6% short. A lower
claim took each freed allowance first, a trade in the opposite direction always counted as short, and a setpoint that dispatch had yet to
lower took its allowance back. Short sites are now raised first, by rank. Of 1,500 seeds, one still has a single grant after 6 s.

A move starts when a claim down to an order lacks 0.5% of its own power. Before, it needed 1% of the whole limit, which a small sale in a large scope never reached.

## The reserve

`MaxDeliverable` is saved state, because the ledger refuses shares above it. The leader could propose it for each site, but that is an entry with
the whole fleet at each expiry. Each voter derives it instead, from leases, stops, service and confirmations. The review is periodic, because
a list of the events that change those would be easy to leave incomplete. A site that is held, stopped or draining counts only on what the others' reserves
leave, so its return overstates nothing before the next review.

## The lock

`BenchmarkDivideFleetLimit` has 250,000 sites under one limit and an order. A group of over 8,192 sites is now described in parallel under
the lock, and divided on a copy of the book by a goroutine. Each voter fits every grant to the limits anyway, so a late result is safe.
Slices of one division over several rounds were rejected: a lease round waits for the previous one's commit, so 30 slices would take seconds.

| One division, on 4 cores of a shared machine, in three alternating runs | Under the lock | In all |
| --- | --- | --- |
| Before | 432, 459 and 463 ms | The same |
| After | 66, 60 and 60 ms | 466, 457 and 465 ms |

An entry with grants still sums the whole limit when it is applied, and a change of most allowances is still one entry.
