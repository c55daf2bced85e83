# Orders that do not wait for a slow gateway

## Problem

At 250,000 real sites, half of the gateways had written an order after 132 ms, and the last after 340 ms. Each of 21 gateways carries
5% of a step, and the tolerance is 1%, so every order waited for the slowest. Hosts withheld CPU time in bursts of 0.2 to 1 s. That is too
irregular for [the drain](slow-nodes-and-zones.md), and mostly shorter than the 600 ms after which a node's sites counted as silent.

## Designs

[The manual](../docs/allocation.md#late-gateways) has the rules of both.

- **Avoidance.** The leader counts each node's delays, and splits targets among the sites of the other nodes.
- **Withdrawal.** The leader takes back the steps that a silent gateway has not confirmed, and gives them to other sites.

9523c687 has avoidance alone, and 1489515a adds withdrawal. The runs of one design disabled the other in `isSiteAvoided` or `updateStalledNodes`.
Not built: a second path to each site, which doubles the sessions and the cellular traffic of moving sites, and a quicker drain, which
costs 12,000 handshakes for each verdict at that size and cannot help against a first stall.

## Results

4,000 real sites behind 10 gateways on 6 cores of a quiet machine, with a round trip of 100 ms. `benchmarks/print-stalls-scenario` gives 126 orders, so p99 is the second worst.
The four builds ran at the same time. Each cell is the settling p99 in ms for seeds 1, 2 and 3, and then the worst order of the three.

| Stalls of 0.2 to 1 s | Neither | Avoidance | Withdrawal | Both: chosen |
| --- | --- | --- | --- | --- |
| Two busy hosts (`2 2000`) | 931, 875, 660; 941 | 930, 624, 864; 948 | 867, 271, 309; 1,018 | 886, 252, 385; 902 |
| Any host, rarely (`10 3000`) | 895, 670, 577; 949 | 693, 694, 668; 976 | 317, 310, 270; 349 | 301, 300, 333; 629 |
| None | 227, 184, 205; 238 | | | 192, 172, 170; 272 |
| Time off target with two busy hosts, s; 18 to 22 without stalls | 28.9, 24.6, 26.8 | 25.7, 20.6, 22.5 | 24.0, 20.5, 20.5 | 23.2, 19.1, 20.3 |
| Worst overshoot with two busy hosts, MW | 20, 16, 9 | 3, 1, 7 | 11, 21, 2 | 5, 2, 4 |

In seed 1 of the first row the machine's own host withheld 7% of its time. The two cells of the third row ran at different times, so they show only that nothing got slower.
The center used 1.5 to 1.8 cores in every build.

**Withdrawal gives the gain in p99, and avoidance alone gives none here.** A stall of 0.7 s makes a gateway with under 5,000 sites lose them. They return with their setpoints,
and the next order must undo those. I kept avoidance because it halves the remaining excess of time off target, removes the cost in wear (below), and covers a gateway whose
heartbeats are prompt but whose writes are late. That was half of the slow gateways at 250,000 sites, and only a unit test has it.

`TestGatewayStallSweep` has 280 sites in virtual time. Of 150 orders, these took over 500 ms, before the longer timeout of wrong guess 1:

| Stalls | Neither | Avoidance | Withdrawal | Both |
| --- | ---: | ---: | ---: | ---: |
| Two gateways, 29% of the time | 19 | 5 | 5 | 1 |
| Any gateway, rarely | 6 | 5 | 4 | 3 |
| All gateways alike, 11% of the time | 37 | 47 | 8 | 14 |

## Costs

| Cost | Neither | Avoidance | Withdrawal | Both |
| --- | --- | --- | --- | --- |
| Wear: the batteries' summed absolute power over the target's, with two stalling gateways; 8 seeds in virtual time | 1.00 to 1.02 | 1.00 | 1.03 to 1.14 | 1.00 |
| A cut of 30%, 0 to 280 ms after an order: runs of 8 that were off target for a lease | 2 | 2 | 1 | 2 |
| The same: the longest time off target of the other runs, s | 1.4 | 2.0 | 1.6 | 1.8 |

The sites of a stalled gateway keep their power through a reversal, so they run against the others until the next order, or until a split that starts 5 s later.

Avoidance costs earnings. For 25,000 sites with lognormal costs (sigma 0.5), the opportunity cost of an order rose as follows. I compared no settled earnings.

| Order, as a part of the rating | 10% of the sites avoided | 20% | 30% |
| --- | ---: | ---: | ---: |
| 5% | 3% | 6% | 7% |
| 25% | 3% | 7% | 11% |
| 50% | 5% | 11% | 19% |

`BenchmarkAvoidedGateways` plans an order of 7,500 setpoints at 250,000 sites. On a busy machine that took 13 to 47 ms, and 17 to 21 ms with two of ten gateways avoided.

## The leader as the second voter

At 250,000 real sites the leader had applied the median order after 41 ms, and half of the gateways had it from their followers after 63 ms.
Each gateway's second subscription therefore goes to the leader. A leader that falls behind now delays nothing, because the follower's copy still arrives.
Publishing to half of that fleet took a follower 0.02 cores.

In three alternating pairs of runs of 4,000 real sites on a busy machine, the builds were 1489515a and 54f95290 with the rules under a sale, which those runs lack. The time from publishing until half of the gateways had
the order fell from 23, 24 and 24 ms to 13, 12 and 12. Settling p50 was 157, 157 and 163 ms before, and 146, 166 and 142 after.

## Wrong guesses

1. **The timeout of 600 ms can stay.** After it, a site is counted by its last status. A gateway that stalled between a step and its acknowledgements then had
   that step counted as lost, and the fleet overshot from 700 ms until it resumed. The timeout is now 1.2 s while dispatch holds the gateway's sites.
2. **`briefly-stalling-gateways.yaml` shows the problem throughout.** Its stalls are regular, so both gateways are drained after 3 to 6 s. Its p99 is the worst of the few orders before that, or of a burst.
3. **Random orders suit the comparison.** An order that is overtaken runs on into the next, so two random orders a second had a p99 of 0.66 to 0.76 s with both designs, nearly all from bursts.
4. **A gateway that turns slow needs a hitless handover of its own.** At a third of the tolerance for each step, that takes 12 s or more, and the next order near zero would leave its sites running against the others (calculated).
   The next order now returns them to their plans at once, and withdrawal covers that step. A held order moves them in the slices of its next split.

## What remains

- A gateway that stalls in the few milliseconds between its confirmation and its last write still delays the order for the whole stall. That is the probable cause of the worst orders above. Only a second path could cover it.
- A voter that holds sites is avoided, but its steps are not withdrawn.
- Steps are withdrawn only from a gateway that [stalls alone](bugs/dispatch/late-gateways-overshoot.md). The results above precede that rule.
- Nothing helps against a slow machine of many simulated sites, which caused most of the tail at 250,000.
- The p99 of `benchmarks/market.yaml` has other causes. One run of 200 s at half the size had a worst change of 3.5 s, and was off target for at most 0.13 s at a time.
  The only late error near the tolerance that I found came as the cut region's leases ended: silent sites dropped 0.5 and 0.6 MW about 30 ms after others had taken them
  over, against a tolerance of 1 MW. That is a [known cause](staying-on-target.md#what-remains), and I changed nothing for it.
