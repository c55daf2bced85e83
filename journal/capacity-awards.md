# Capacity awards

**Question.** How does the center hold power and energy for a signal that it cannot know, and score the result? Before, a
purchase of 87 MW beside a signal of 15 MW was accepted, and the precision fell to 0.40.

## Holding

| Option | Result |
| --- | --- |
| A further rank in the flow, with the signal at either extreme (reasoned only) | It needs two flows for each award, and neither covers a signal that changes its side. |
| A pooled bound, like the unplaced reserve (reasoned only) | A pool has energy but no power, so it could lie in batteries that cannot deliver it in time. |
| **A fixed fraction for each cohort, subtracted from its limits** | Chosen. The flow stays as it is, and orders, offers and site plans all read the narrower limits. |

The first fractions followed each cohort's power and usable capacity. On a simulated fleet with tariffs, an award of a
fifth of the rated power then fitted at 0%: the pending reserve filled five small batteries, and each lacked its part at any
size. The pool now takes held charge last, and up to three further divisions move what a cohort lacks. That award then fitted whole.
The two changes were not measured apart.

A quarter of the award's power stays free for the restoration, where the sites have it. That fraction and the restoration
time of 10 minutes are judgments: a base is fixed 5 to 12 minutes ahead, so a shorter time would overshoot. With them the simulated
award below had at least 98% of its capacity in every hour of RegD. A slow signal such as RegA, which stayed at its limit for 24 minutes, was not run.

## Shortage

A lower trade is curtailed as a stated power, which the report lists and the checkers judge. The alternative was settlement's rule,
by which any shortfall is first the lower trade's. It would give an award beside a large sale a precision of 1 whatever its batteries did.

The error first counted for the whole interval. An award with 20 s of signal in 6 minutes, beside a call, a stop and a raise, then scored 0.
A reserve would fare worse, so the error now counts only while a value is in force.

## Measured

The figures are in [the manual](../docs/awards.md#measured-precision). These changes led to them.

| Change | Before | After |
| --- | --- | --- |
| A slice of a new split keeps the power beyond a demand limit. Each slice had returned such sites to their limits, and others took over 1 s later. That power also no longer causes a split at each reservation. | 0.89 in simulated hours with purchases | 0.98 |
| The error is corrected for the delay of statuses. A slow inverter's step shows up to 2 s late. | Real processes: true 0.942, reported 0.912 | True 0.956, reported 0.958, in a longer run |

The correction narrows each site's delay over many steps, because a signal and the reports share a period of 2 s, so that
the midpoint of two samples could be wrong alike in every step. That was a guess: the gap that prompted it came from a test that
read the wrong calendar, and its gain was not measured alone.

## Slow inverters

The scenario had been lengthened from 7 to 10 minutes after it gave 0.942. It has 7 minutes again. The first file was never committed, so its sales
were scaled to 200 s each. The error of the true power, in MW s beside 2,060 of signal:

| Cause | Before | With the early command |
| --- | --- | --- |
| The first sale starts | 28 | 8 |
| The sales reverse, and the second ends | 40 | 40 |
| The cut, and its leases end | 9 | 7 |
| The sites return, and the curtailment ends | 20 | 15 |
| The rest | 17 | 20 |
| Precision | 0.9445, and 3.5 s off target when the leases end | 0.9566 and 0.9567, without that violation |

The site commands a known rise early by its inverter's start delay, because only it knows that delay, and its limits then bind the early command like any
other. Early setpoints from the center (reasoned only) would need a second timetable for each site. An early reversal would only move the error, because the old
power ends at once. A rise that is under way takes the newest command, so a known step waits for it, or it would land up to 1 s early.
`sunspec.start_delay_ms` is 0 by default, because no register states it. No physical inverter was measured.

The first version broke no floor, lease, stop or limit, because all of those bind the early command. It could still deliver power that the timetable
did not ask for. Each case has a test in `site/controller/early_start_test.go`.

| Case | Effect | Fix |
| --- | --- | --- |
| A lower setpoint awaits its confirmation, with a stated delay of 1.5 s or more | The site anticipated the lapse, and kept its previous power. | It anticipates nothing from a pending lapse on. |
| A rise at or after the end of the lease, with too high a delay | The site delivered it within the lease. | Nor from that end on |
| A gap between two powers that is shorter than the delay | The power never fell. | A due fall comes first. |

`TestEarlyCommandsBreakNoSafetyRuleWithAnyStatedDelay` mixes correct and wrong delays into three profiles, without the check of tracking. Of 60 seeds each,
two failed S2 (`limits` 32, `offline` 20). Both sites had no lease, so they commanded nothing early. After a blackout they shaved the island's load for about 3 s, because
the range of possible loads still included the island's discharge. A slow meter had the same effect, also under a lease. The first reading after an island now
extends the doubtful range down to the lowest possible load, and a doubtful load starts no power (`TestSiteShavesNoPeakOfTheIslandsLoadAfterTheGridReturns`, whose 12 cases fail without that).
Restarting the estimate at that reading (reasoned only) would let a slow meter's 0 W from the island permit a charge beyond the import limit. With the fix all 180 seeds pass.
`limits` 32 failed just before it, whereas `offline` 20 already passed with new draws. Six further failures were artefacts: the battery had committed its delayed step only at its next sample.

An order alone, on 200 real sites with inverters that take 1 s, was off target for at most 1.64 s through a cut of 30% and two later steps. That was one run, with an order of about half the rated power.
A reversal 0.5 s after the cut, which the other sites could not reach, was off target for 19.8 s, until the leases ended.

## The report's range

The correction had steps of 10 ms, and dated a status at its earliest possible time. With steps of 1 ms and the middle of the round trip, the gap of the
30 s scenario fell from 0.017 and 0.023 to 0.008 and 0.010, and that of the 7 minutes from 0.005 to 0.004. The two changes were not measured apart. The rest of the first is 6 ms of one step of the
sale, which the center cannot resolve, so the report also has a range. That range is wide beside a cut, because a silent site may have stopped.
It is wider than the evidence requires: the readings that those sites upload later show whether they did. The leader's meter does not read the telemetry, and has by then
saved only the sum over all sites.

The first reports were wrong beside other targets. `position/awards_test.go` has the cases.

| Case | Report | True | Fix |
| --- | --- | --- | --- |
| A region with an award carries the fleet's sales, which step by 100 times the award. | 0.07, now 0.75 | 0.67 | The correction for late statuses had shifted the error. It now shifts the powers, and computes the error anew. |
| A region is at its power limit beside a fleet award. | 0 | 1 | That region counted as carrying the value, which the others also delivered. What it cannot reach is now its own error. |
| A group inside the award's scope recharges against its trade. | 0.97, now 0.52 | 0.52 | Only what it lacks of that trade is its own error. |
| A region exceeds the power that it carries. | The excess counted twice. | | It counts once, in the checker too. |

Both checkers require that the range contains the true precision, and judge the precision beside a call. While a call may have displaced the award for a cause
that only the center knows, they accept either outcome. They still judge no precision of awards that overlap.

## Failing seeds

Each cause has a test in `control/round/award_scopes_test.go`.

| Seed | Cause | Fix |
| --- | --- | --- |
| 8 | A new division of the awards left a sale 7 kWh short beside 4.4 MWh of held energy. | No sale is curtailed for less than 1% of that energy. |
| 41 | A group's order was curtailed inside a region's order, so the stated curtailment was zero. | The outer order yields what its other sites cannot replace. |
| 53 | The bands were widened only in the direction of the target, so no site offset a recharge under a charging signal. | An award's scope widens both ends. |
| 54 | A fleet order could not offset a regional signal, and yielded only down to zero. The fleet's signal yielded first. | The order yields first, and also its offset. |
| 63 | A fleet award held all the energy that an order could use, beside free energy in another region. | After a shortfall the awards are divided again, without the energy that the trades would use. |
| 146 | A recharge for a promise curtailed the orders in every award's scope. | Only those beside the recharging sites yield. |
| 152 | A sale was curtailed for a recharge that no region may offset, which doubled its loss. | That part is not curtailed. |
| 159 | The bands limited an order that the plan had already curtailed. | It is exempt from them. |
| 1007 | An order around an award was curtailed, although it cannot land on the award's sites. | It is not. |
| 1010 | The bands withheld a plain signal, and the award answered for that. In the test its precision was 0. | That power becomes a stated curtailment for 5 s. |

Two further causes were found after other changes had given the seeds new draws.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Two awards asked for 58 MW of 50 MW. | A later award copied the stated base of an earlier one as its plans. | A site that a stated base steers is in no other. |
| A region with an order swung by 32 MW. | It offset a recharge elsewhere for an award, as for a sale, and so only under a discharging value. | It offsets none for an award, and is not curtailed for that. To offset in both directions would keep the award, but no curtailment would state that power. |

## Changed checks

Three checks were wrong, and their first replacements accepted too much. Each has counterexamples in `tracking/awards_test.go`.

| Check | Why it was wrong | What the first replacement accepted | Now |
| --- | --- | --- | --- |
| A curtailment stays within the lower trades. | An order also asks its sites to offset the inner targets. | The whole offset on top of the order, and sales that the order displaces | The order's power, or that power less the inner targets |
| The due power of a fleet award | It expected a region at its power limit to carry the value. | A value that no site delivered | What that region cannot reach is certain, unless an opposite claim cancels its sale. |
| The true precision of an inner award | It accepted carried power that no outer trade needed. | It was stricter, but counted an excess twice, and the lack of other regions too. | Each error counts once. |

A second review found no lost strictness. Each of the three tests of counterexamples fails with the checks of a8de16b0. In 20,000 random sets of trades over a fleet and two regions,
the new bound of a curtailment was narrower 5,716 times and the due power without a curtailment 4,822 times, and neither was ever wider. With a group that comparison did not finish.
There the bound is wider where a region's order must offset its group's target, which is the rule that already applied to the fleet's order. The precision was only read.
One looseness remains: if a region with a target has groups, the due power is as wide as before, so a value that no site delivers can still pass.

## Not solved

[award-ranks](award-ranks.md#seeds) has the present list. This one is from before it.

Any change of the code gives a seed new draws, so the table has the causes. Of the 48 seeds from 2000, three fail (2000, 2018 and 2037). Seeds 21, 25, 122, 1003, 2070, 2075, 2091 and 2125
pass with their new draws, which shows no fix. With their earlier draws and the fixes above, 2070 and 2075 passed, and the others did not.

| Symptom | Cause |
| --- | --- |
| An order is curtailed by 4.4 MW for 27 s, where 0.4 MW lack energy. | With any lack of energy, the order also loses the power that the plan keeps for the restoration. Leaving it that power needs each cohort's spare energy, or the bands would withhold it and the award would answer. |
| An order is curtailed for 37 s beside enough energy. | The curtailment is right: the sites that must offset a regional purchase are empty. The check counts the power of an empty draining site, and the energy of the other region. |
| An award misses its signal for 12 s. | Other awards of its scope have spent more than their energy, and the awards of a scope share its error. The check looks only at the award's own energy. |
| Regional trades are curtailed for 15 s to no effect. | A forced recharge exceeds the fleet's power, and the plan counts it as a lack of energy. |
| A regional sale lacks 3%. | It exceeds its region's power, and fitted only because a fleet award's charging base cancels it. A discharging signal reduces that charge. |
| A sale of 5% of an award's signal lacks 5%. | Probably settlement gives it the delay of the signal's steps. |
| The fleet is off its target for 15 s (2018). | A group inside a region with a sale cannot deliver its own, which an opposite purchase of the fleet cancels. Not traced further. |
| A region charges beyond its target for 9 s (2037). | No award is active then. Not traced. |
| A sale lacks 2% (2000). | Not traced |
| A group charges against its order for 12 s. | It recharges for a promise, which the checker finds unneeded. |
| A region's order lacks 24 kW for 12 s. | It is curtailed inside a fleet order, so the stated curtailment does not show it. |
| A fleet award lacks 0.8 MW for 4 s beside a fleet order and a regional award. | Probably the bands withhold the order, which the plan has not curtailed. |
