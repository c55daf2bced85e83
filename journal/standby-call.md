# The standby call

[Several standby calls](several-calls.md) has since changed the margins for orders, the limit on releases, the refill
and the delivered energy.

## Problem

At 74a05a9 a call took three commands, and nothing recorded it as a call. During a regional cut, a 3 MW call delivered 0.8 MW and then imported 1.7 MW.

## Decisions

The alternatives were argued, not built.

**Release at once, or as the call goes.** Keeping the energy under the floors until it is needed would let every site enforce the earmark. But a
split during the call would then stop it. The whole energy is released at once, and the fleet's target protects it: while a call is active,
nothing else changes the fleet's net power.

**Orders during a call.** Suspending all of them is simplest, but breaks sales that the fleet could keep. Adding all of them lets a charge order cancel
the call. Discharge is added while the sites in contact keep 10 s of rated power beyond the call's needs, and resumes at 60 s. The decision is in
the log, so that reports and a new leader agree on it.

**The contingency.** The allocator would release the contingency of the called part too, 1.29 times the called energy with five regions. It lowers nothing
during a call instead.

**One entry for the request, one for the release.** The request is saved with its setpoints, so free charge flows before the contact check ends.

**The refill's deadline.** A rule that compares the remaining deficit with the remaining time switches on and off as charging gains time.
The time from which charging overrides orders is fixed when the call ends.

## A conflict

A call should release no more than its energy, and meter no less. A fleet without any free energy can do both only by exact equality. The first
version metered 39,997 of 40,000 Wh on a real cluster, and 0.2% too little in the simulation. A call now aims 0.35 s of its power higher. Free charge
covers that if there is any, and otherwise the contingency does. The commitment never falls by more than the called energy.

## Measurements

`scenarios/standby-call.yaml`: 4,000 very unequal sites in 40 processes, 2% churn, an order that has drained all free energy and still asks for more,
and a leader kill. It calls 240 MW for 60 s, the whole commitment of 4 MWh. One run each, none with a violation. No call of several hours was run.

| Run | Power reached after | Released MWh | Metered MWh | Refilled after |
| --- | ---: | ---: | ---: | ---: |
| No split | 94 ms | 4.032 | 4.026 | 22 s |
| 1,200 sites cut 2 s before, setting on | 467 ms | 4.036 | 4.031 | 24 s |
| The same, setting off | never | 0 | 0.008 | nothing spent |

The mutant that lets the refill yield to orders survived its first test. That fleet had two regions, so its contingency alone covered the refill.

## The resulting steps

1. The fleet starts to discharge at once, from free charge.
2. The leader checks its contact with the sites, as for any lowering. One log entry then lowers the
   commitment and the shares by the called energy. Client reserves and the shares of silent sites stay.
3. Each site delivers in proportion to its free energy, so that none runs out early.
4. The call runs 1 s beyond its duration, to make up for its start. If it is behind its energy, it runs on for up to 5 s plus
   1% of its duration.
5. The commitment returns as a pending raise: the **refill**.

The contingency stays locked, with two exceptions that apply only if no free charge is left. It replaces released energy that
was lost, for example with a site's connection. It also gives 0.35 s of the call's power as a margin for measurement error.
With the contingency `none`, a call for the whole commitment has no such margin and can end slightly short.

If the center's calendar time steps back, an active call moves with it. A step forward ends it early, with a stated shortfall.

The delivered energy adds up the power that sites report. It is not read from meters.
