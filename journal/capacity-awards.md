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

## Not solved

- Dispatch does not start a known step early for a slow inverter. A trader's step therefore costs the award its size for 1 s.
- With such inverters and a cut of 30%, the fleet can be over 1% off its target for more than 3 s. That happened in one of three runs with an award, and in
  one run with only an order of 18 MW, for 9 s.
- About 60 seeds of the profile `awards` ran, and these fail:

| Seed | Symptom | Known cause |
| --- | --- | --- |
| 8 | An accepted sale is curtailed for 8 s, and lacks 2% of its energy. | Not traced |
| 41 | The fleet is off its target for 3.4 s after two regional orders start. | Not traced |
| 53 | A small sale lacks 11% without an alarm. | Not traced |
| 54 | A fleet award's signal is not followed for 9 s. | Probably a fleet order, which includes a regional award's signal. It is curtailed only down to zero. |
| 63 | A curtailment lasts 12 s beside enough power and energy. | Not traced |
