# The rank of awards

**Question.** Independent testers (models) found thirteen cases without any fault in which an award took something from a call or an earlier sale, or lost
something to a lower trade. What rule covers them? D1's order must hold for power, for energy and for the time to charge, in every scope.
Each case has a file in [bugs/awards](bugs/awards). Three had been fixed since aedc7887, by the changes in [capacity-awards](capacity-awards.md#failing-seeds).

## An award yields to an announced call

| Option | Result |
| --- | --- |
| Treat the base as an order, against which sites recharge (reasoned only) | It frees neither the held power down nor the held capacity, and the award would also yield to a sale's recharge. |
| A second set of bands, from a plan of the calls alone (reasoned only) | That plan divides the call otherwise than the joint one, so its bands would stop regional sales that fit. |
| **Withhold the award, as the search already did for sales** | Chosen. The plan, dispatch and the risk all read one list, and the award is paid until the latest possible time. |

The plan cannot see a signal, and a reservation is up to 5 s old. So the search assumes that each award discharges its held energy for the next 10 s. A signal that
has spent that energy needs no assumption, because it is then as optional as an order, and the bands stop it. The same mark keeps it from the energy of sales.
Its first version counted such a signal as a banded lower trade, whose curtailment then grew without a bound (seed 2069).

## Lower trades yield to an award

One recursive function gives the power that each target has to spare under any value of the awards in it. Its negative part is the curtailment, in the
award's scope and in those around it. A curtailment alone was not enough: dispatch fills the inner scopes one after the other, so an award's region could carry
an outer signal at its limit while another had room. The test of that passed at first only because of the order in which the zones were split anew. A target now
bounds what its scope carries. An award around it then lacked 3.4 MW for 5 s (seed 2017), and without the bound it filled the inner award's sites (seed 3056).
So the bound is lifted only while the outer award lacks power. A call is [treated alike](bugs/awards/order-beside-call-takes-award-power.md).

For energy, a signal that takes sold energy has the bands of the position without its schedules. Planning its present value like an order (reasoned only) would be
outdated with each value.

## Costs

Admission is unchanged, except for a sale in a gap of an award that leaves no time to recharge. In `TestSaleInAGapLeavesTheEnergyOfBothIntervals` it gets the free energy less two
intervals, and got that less one. A reservation takes one further solution beside an award and an announced call, and one beside an award, a schedule and a signal that takes
sold energy.

## Seeds

Of the 96 `awards` seeds from 2000, 12 failed before these changes and 5 after, one of which (2032) concerns settlement and also fails without them. Of the 120 from 3000, 11 did, and 6 after the first group of them. Both ranges were then used
to find causes, so neither measures the final code without bias. These causes remain.

| Seeds | Symptom | Cause |
| --- | --- | --- |
| 2017, 3012 | A purchase is curtailed by 7% of its schedule's energy, or by 2 MW. | It fitted at the edge. The fixed parts of the awards then leave power only in cohorts without room. A flow for each award would be needed. |
| 2018 | A sale of a tenth of an award's signal lacks 1%. | Probably settlement gives it the delay of the signal's steps. |
| 2030, 3013, 3056 | An order is curtailed for 23 to 34 s beside enough energy. | Its own sites lack that energy, or the plan's division does. The check looks at the award's whole scope. |
| 2068 | A fleet award misses its signal beside a forced recharge, although a region with a small order has room. | No inner target offsets a recharge for an award. |
| 2069 | The reported precision is 0.02 too low beside a forced recharge. | Not traced |
| 3109 | An order of 160 kW lacks 2.6 MW for 6 s. | A raise forces a recharge, and the bands keep the other sites' energy for an award that starts 15 s later. The plan has that award at risk, while the check finds energy to spare. Which is right is not established. |
| 7007, 8057 | The fleet is off its target by what an inner order lacks. | All sites of that order's scope are under a target inside it, so no site can deliver it, and no other replaces it (D4). [The check passed on only a part of that lack](bugs/checkers/order-that-cannot-offset-its-groups.md). |
| 8010 | The reported precision is 0.25, and the check's 0.04. | The award's region carries steps of 70 times the award for a fleet sale. Not traced further. |
| 8097 | The reported precision is 0.06, and the check's 0.29. | A recharge puts the fleet 3.4 MW under its base for 21 s, which agrees with the report. The check probably excuses a curtailed regional sale twice. |

The seeds 4062, 7008 and 8117 had one cause, an [award that was accepted during a forced recharge](bugs/awards/award-accepted-during-forced-recharge.md).
