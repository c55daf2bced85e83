# Earnings without readings, across restarts and across moves

## The problem

Earnings were `complete` with up to 1% of a month, 7.4 hours, missing. Four tests demanded an exact sale where a
blackout and a sale leave the same totals. A controller's downtime of over 30 s lost its energy: 788 Wh were stored of
4.3 kWh. Moving a site repriced its past revenue from 1.00 to 0.10.

## Uncertainty

`setIslands` and `redistributeUpdates` stay as the estimate. The store now also says, from totals that outlast the
readings, which energy they moved, and `computeUncertainty` adds that to the energy of gaps.

| Option | Result |
| --- | --- |
| Add the whole energy of each interval with missing readings | Rejected by reasoning: a site's first and its running interval always lack readings, so no running month would be `complete`. A pause of 20 s in an interval with a sale of 6 kWh would add 6,600 Wh, where the rated power allows 2,000. |
| Add all energy that the power samples do not explain | Rejected by reasoning: samples 2 s apart miss most of a fast signal although the registers are exact. It applies only to a register's first change in the month, which can be the update of an earlier run. |
| Count only metered energy | Rejected: a site that is cut off, or whose readings are invalid, would be "estimated within 0 Wh". That time adds the rated power. |

An idle gap leaves the energy certain and the load unknown, so a site can be `estimated` without an uncertainty. The
1% limit still decides a closing: an estimate never improves, so it must not block one.

A blackout that ends in a gap across a month's start could be known. The first interval now reads the island mark of the
previous one, and never its energy, which an [earlier attempt](bugs/settlement/slow-register-earns-nothing.md) lost
between two months. The sale is 6,000 Wh, and was 11,100.

## Restarts

The site cannot know whether a spare controller counted its downtime, but the center sees the runs of both. It computes
the difference on read, so no stored format changes and old data gains it too. The stored totals, and the checkers'
rule T2, still hold differences within an epoch only.

The prototype compared each pair of runs to find a spare's. Following the latest end of all earlier runs does that in one
pass. The prototype also missed a first controller that resumes its epoch after a spare: the totals already have that gap.

Wrong guess: registers order two runs that begin in the same interval. After a reset they do not, and seed 13 of
`TestEpochGapsRecoverTheEnergyOfRandomDowntimes` hid the reset. Such a pair is now a gap of unknown energy. In that test's
400 histories, each without a reset is exact, and none with one is too high. On real processes, with a downtime
of 50 s in a recharge, 4,573 of 4,574 Wh were counted, and 1,041 of 4,587 Wh before.

## Moves and prices

Each interval has the price of the region at its start, from the `FormerRegions` that settlement already used. The interval
of the move is uncertain. A site that moves to a region without prices stays in the reports up to that month only, or it
would lack a price in every later one.

Tariffs have no history, and replacing a mistaken one must correct the past, so that change only warns.

`terms set` saves a lower export limit site by site, as `reserve set` does, and its output and exit code said so. Only its
help promised "all or none". Making it atomic would change how an entry is applied, for no gain.

## The first interval

On real processes, a site that had been silent for 45 s was still `complete` in the fleet's first 5 minutes: the totals do not
say where in an interval the readings lie, and the period assumed the latest start. The time of the newest reading now bounds
that start. A gap inside the first interval shows only by energy that the power samples do not explain.
