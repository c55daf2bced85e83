# 250,000 real sites on hosts that withhold CPU time

## The questions

One machine cannot run 250,000 real sites, and synthetic ones have no sockets, handshakes or loss. The smallest set of machines that can has 36 with 106 cores:
three voters of three cores, seven machines of two cores for 21 gateways, 25 site machines of three, and an operator of eight. The scenario is
`benchmarks/multi-machine-250k-stalls.yaml`, and `benchmarks/run-machine` runs each step.

1. Before the speed work: **where does an order's time go at d5ba740b, without a fault and while two gateways stall, and where do the nodes spend their CPU time and memory?** One run, with profiles.
2. After it: **which targets does the new code meet, and what does it gain over aedc7887 on the same machines?** Three runs of each, alternately.
3. **Do a fleet limit, a large lowering, a stop, settlement and the loss of a zone work at this size?** One fleet.

## A collapse on 23 cores (d5ba740b)

On those machines the load never ran. The cold start took 100 s. Then the commitment gave every site a new envelope at once, and 23 s later only 141,000 had a lease. The center had not recovered
two and a half minutes later. No fault was injected.

The gateways' machines had no idle time: their hosts withheld 20%, and the software network took about 45%. Late Receipts made the sites dial again, a handshake costs more than the session did,
and refused sites went on to the voters. Each voter held 17,000 connections, so the leader had 1% idle time, and renewed nobody in time. One site machine logged 313,000 failed connections.
The changes against an overload and for [starved gateways](starved-gateways.md) address that feedback. **The fixes have not run on those 23 cores.**

All later runs have a center of 57 cores: three voters of five, and 21 gateways of two, each on its own machine.

## Where the time goes

[The limit](where-the-time-goes.md#the-limit) is 118 ms for one order, and a p99 of about 230 ms under random orders. Each column is one run's orders without a fault, in ms from the order. A cell with three has the times at which half of
the machines, 90% and the last one had finished. d5ba740b had site machines of three or four cores, and 0ba20698 of six. Its run is the best of three, with seed 13, and its leader was 10 ms from the operator.

| Phase ends | Limit | d5ba740b, typical | Its slowest 1% | 0ba20698, typical | Its slowest 1% |
| --- | ---: | --- | --- | --- | --- |
| The leader's planner has the order | 1 | 3 | 10 | 13 | 16 |
| Planned and proposed | 3 | 18 | 29 | 30 | 34 |
| Committed and applied | 25 | 41 | 52 | 54 | 60 |
| 21 gateways have the feed | 35 | 63, 65, 72 | 74, 78, 94 | 66, 69, 72 | 73, 76, 84 |
| They have sent their envelopes | 38 | 68, 75, 94 | 94, 127, 233 | 73, 77, 87 | 83, 90, 116 |
| 25 site machines have moved 90% of their power | 111 | 160, 184, 212 | 208, 801, 1,513 | 156, 168, 216 | 168, 181, 1,116 |
| 50%, 90% and 99% of the true power | 100, 111, 118 | 143, 162, 192 | 199, 326, 778 | 144, 154, 190 | 157, 171, 556 |
| Settled | 118 | **223** | 3,042 | **209** | 1,014 |

| Until 90%, in percent of the role's cores; d5ba740b, 0ba20698 | Computing | Kernel, mostly sending | Disk | Withheld by the host | Idle |
| --- | --- | --- | --- | --- | --- |
| Leader | 34, 40 | 15, 15 | 1, 1 | 2, 3 | 48, 41 |
| Followers | 10, 15 | 14, 16 | 1, 1 | 3, 8 | 71, 61 |
| Gateways | 15, 14 | 32, 31 | 0, 0 | 5, 4 | 48, 50 |
| Site machines | 17, 8 | 30, 16 | 0, 0 | 3, 13 | 49, 63 |

**Why the last were last.** At d5ba740b, 39 of the 43 orders above 500 ms were late at their sites. The site machines saturated in the first large steps and after the cut, so later runs gave them six cores.
At 0ba20698, 18 orders took over 500 ms. For 16 of them the last site machine was the same one, whose host withheld 60 to 80% of its time just then. The last gateway had sent the slowest orders after 116 ms.

The two other runs of 0ba20698 were slower, on worse hosts. With seed 12, two site machines lost half of their time, and 61 of the 82 orders above 500 ms were late at their sites. With seed 14, the leader lost 67%
for some seconds, which caused the five slowest orders. In both, the typical order was proposed after 43 to 47 ms, and the leader had a quarter of its cores idle.

## Against aedc7887

Three fleets ran at once, each on its own 50 machines. Each ran both programs in turn: 0ba20698 first with seeds 12 and 14, and aedc7887 first with seed 13. Each program had its own simulator and checker.
[The manual](../docs/multi-machine.md#figures) has the table.

- **Gained:** no run of 0ba20698 collapsed, late renewals were at most 3, and no tracking check failed. In the worst pair, aedc7887 fell to 6,532 of 37,500 MWh of leased reserve. Its hosts were also worse than in the other run of that pair.
- **No clear gain:** the p99, the orders beside the two stalling gateways, and the failover. The injected stalls are regular, so aedc7887 drains those gateways too. The differences between hosts exceed those between the programs.
- **Worse in all three pairs:** the memory, by 7 to 13 KiB a site, the time until the backlogs are stored, and the largest overshoot, which rose from 1.1 to 2.3 GW to 2.4 to 6.8 GW. The overshoot is not traced.
  It came in the windows of the crash and of the cut, and not beside the stalling gateways. [Withdrawn steps](slow-gateways.md) and the [new takeover](leader-takeover.md) are the suspects. The last lease was later in two pairs.
- With seed 14, the search for a linearization of one site's 3,296 writes ended without a result in both runs. The checker counts that as a violation of P3. It is neither shown nor refuted.

## Operations (6a3138b5)

One run of `benchmarks/multi-machine-250k-operations.yaml`, which failed. Later commits change the limit's enforcement and the loss of a zone.

| Operation | Result |
| --- | --- |
| Cold start | All sites leased after 49 s, of which adding them took 25 |
| A fleet limit of 15% | No fallback, but **not enforced within 10 s, and the worst order took 15 s** |
| A stop | The last site rested after 2.7 s. The simulator's own files had caused the earlier 13 s. |
| A cut of 75,000 sites | The last lease came 6.3 s after its end. |
| The loss of the leader's zone, with 252,000 connections allowed in the others | **At least 38,000 sites fell back**, and the fleet was off target for 4.1 s. |
| Lowering 75,000 reserves | Saved in 7.1 s. The history lacks that request, so the checker reports those floors under P3. |
| Settlement | No `settlement_failing` in 11 minutes. A report of 443 orders answered in 7.2 s, and its last row was `incomplete`. |

The same scenario ran at 68ca770d. The fleet's status, read every 4 s, showed no fallback under the limit, and no alarm at the end. When the zone was lost, at least 12,000 sites fell back.
All but 85 had a lease again about 25 s after the loss, and the last only when the zone returned.
`zephra verify` failed that run: the limit was not enforced within 10 s, 2,416 renewals were late, and one lowering was refused for a site that no fault affected.
The worst orders took 17.6 s under the limit and 20.7 s around the stop, and the fleet was off target for up to 21 s. The last lease came 5.9 s after the cut.
The host of one site machine stalled its processes for up to 6.4 s from 64 to 153 s, which covers the limit and the refusal, but not the stop.

## What stands in the way

- **The p99 is set by site machines whose hosts withhold CPU time.** One holds 4% of the fleet, and a step is hundreds of tolerances. The center knows no such group, and moves its power only when each site's acknowledgement is overdue.
  Real sites share no machine, but they do share cellular towers. In the best run, only 2 of 320 orders took over 500 ms and had another last machine.
- **A leader whose host withholds its time** delays every order. That took up to 3.2 s in one run.
- **The typical order is at 1.8 times its limit.** Planning takes 16 to 34 ms against 2, and the last percent of a step about 35 ms against 7.
- **The center uses 10 to 12 cores, but needs more than 16.** The software network takes a third of each machine, and bursts of handshakes need the rest.
- **Memory:** the voters alone peak at 43 KiB a site. [What they hold](center-memory.md) is unchanged.

**Wrong guess.** I took the gateways for the tail, as at aedc7887. With two cores each they no longer were, even before the changes against them.
