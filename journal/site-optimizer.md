# The site optimizer and the settlement rule

## Problem

A plan is a linear program: a chain of slots coupled by the charge, and up to about nine peak variables that couple all slots.
4,000 plans in 2 s on 8 cores allow 4 ms each. A site-year in 5 s, replanned every 15 minutes, allows 140 µs.

## Options

| Option | Result |
| --- | --- |
| A general solver | `glpsol` takes seconds for a month of quarter hours, and is a C dependency. It is the test oracle. |
| Dynamic programming on a grid of charges | Reasoned only: inexact, and it needs the same outer search. |
| Coordinate descent on the peaks | Reasoned only: flat and time-of-use peaks must move together, so it stalls. |
| A banded interior-point method | Reasoned only: about 20 factorizations even when the month's peak already suffices. |
| Piecewise linear dynamic programming inside Kelley's cutting planes | Chosen. Exact, and a single pass if no peak must rise. |

A site-year takes 1.1 to 1.2 s of CPU, about 33 µs a plan. It took 1.4 to 1.6 s before the last solution of the search was
reused (three alternating runs). At the optimum the duals of a single pass are degenerate: they show the whole penalty or
nothing. Opportunity costs therefore use the weighted mean of the active cuts' duals; a test compares them with closed forms.

## Settlement

| Rule | Verdict |
| --- | --- |
| The market pays only for exports | Reasoned only: a battery smaller than its building's load would never trade. |
| Each direction takes the better price | Reasoned only: it buys wholesale energy for retail load, and is not convex. |
| Charging at the tariff; discharge at either, and sold energy is billed as load | Chosen. A site with a tariff gains nothing from negative prices. |

## What the oracle and the tests found

- Foresight reached 97.2% on a small load under net metering. Plans exported at the retail rate, but the bill credits exports only
  up to the period's imports. Plans now count on no such credit: 99.9%. The oracle omits the credit too, so the true optimum
  under net metering is somewhat higher than its bound.
- Foresight reached 100.1 to 100.4% in three cases with prices. The oracle had copied the planner's higher charging cost in a
  spike, so it was no bound. It now may divide a slot between charge and discharge: 99.5 to 99.8%.
- Foresight reached 123.5% under tiers in kWh per kW. The oracle took its rates at the peak without a battery. It now takes the
  best of up to three tangent planes: 99.6%. That is right for declining tiers; rising tiers were not compared with an optimum.
- With 5-minute slots, selling up to the peak in each slot raised a 15-minute demand charge by 2.6%. Room is now counted by window.
- Without a tariff, a gap in the prices counted as free energy.

## At the site

The setpoint omits the power that only serves the demand limit, because the site knows its load better than the forecast does.
The import limit overrides a recharge, except for 0.5% of rated power: otherwise a long overload would let self-discharge breach
the floor. The first version limited fallback commands to the expired lease. Their timeouts were negative, and the timer looped.

## Backtests with 5-minute prices

With 288 slots, the insertion sort of segments took 41% of a site-year. The input was the 15-minute metered load under B-19, with
CAISO's 15-minute prices split into three and given 10% noise. The machine had about twice as many runnable threads as cores.

| Version, four alternating runs | Seconds |
| --- | --- |
| Before | 7.6 to 9.3 |
| Binary search, removal without a copy, and one parse of year-first dates instead of two | 4.8 to 5.3 |
| Also no regular expression for plain timestamps (within noise) | 5.0 to 5.5 |
| Also shifting the shorter side of the list (chosen) | 4.4 to 5.3 |
| Instead of that, a 20 times wider optimality gap | 4.7 to 5.2 |

Skipping empty segments and a struct copy gained nothing. Replanning every 30 minutes took about 3 s, but understated the
saving by 1.1% in the mean of 12 cases and by 4.2% at worst, so it was rejected.
