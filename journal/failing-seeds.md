# The seeds that miss a target

**Problem.** At a6bdb883 about one `minute` or `market` seed in 600 failed. A check that fails that
often hides new defects, and any change of the product could move a failure into the default seeds.

**Method.** The checks draw no random number and change nothing, so a corrected check can judge the unchanged runs of a6bdb883.
Each failure was replayed with a table of every site's true power beside the power at which the leader counted it. A change of
the product changes what a seed does, so each cause has a scripted test, and only the rate on a new range shows its effect.

## Kinds at a6bdb883

Of the `minute` seeds 0 to 19,999, 42 fail, and of the `market` seeds 0 to 9,999, 10. That is 1 in 577. The kinds are model-labelled.
`m` marks a `market` seed.

| Kind | Count | Seeds | State |
| --- | ---: | --- | --- |
| A call counts sites at zero that fell silent before it (D3) | 16 | 4917, 6822, 7004, 7007, 8623, 9733, 10514, 11083, 14138, 14883, 16345, m2436, m2826, m3800, m6427, m9478 | [Fixed](calls-beside-silent-sites.md), except for the shortest calls |
| Trades beside a call lack charge that is deferred, released or owed to an overrun | 7 | 7171, 7768, 10619, 11886, 12604, 12701, 13154 | Check corrected |
| Not traced one by one, but they pass with the corrected checks | 3 | 7084, 14462, 19040 | Check corrected |
| A timetable that no message could have changed | 2 | 8460, 9388 | Check corrected |
| A suspended region; a region's excess; a step in a brief sale | 3 | 764, m405, m4940 | Check corrected |
| P1 in a blackout: the check missed the envelope that released the share | 1 | 19946 | Check corrected |
| A silent site's stated change is offset only 1 s ahead; a restarted controller | 3 | 1799, 6143, 3124 | Their scripted tests now pass |
| A call catches up although an excess has made up for the lack | 2 | 4619, 6985 | The same |
| A call lacks power that a band withholds | 1 | 14385 | Fixed |
| An order yields to a sale or a call by more than the check's model of energy | 6 | 13691, 14576, 18073, 19029, m3591, m3877 | Open |
| A call runs on after an outage, for energy that the center cannot prove | 2 | 15431, 16373 | Open |
| A frozen controller's last command outlasts a call's limit | 1 | 19494 | Open |
| A silent or slow site is miscounted | 4 | 17458, 17774, 19227, m3632 | Open |
| A call runs after an outage, where the check expects none. Not traced further. | 1 | 19997 | Open |

With the corrected checks alone, 20 of those 52 runs still fail, and 36 without the rule of the first row.

## Defects of the product

| Found by | Cause | Fix | Test |
| --- | --- | --- | --- |
| P2, 61567 at 52249b0e | The commitment had risen onto shares that a first call had yet to release. A second call took those for a deficit that it had found, so the ledger let it release 1.1 kWh of the active commitment. | The permitted deficit is limited by that of the active commitment. It needs cluster version 6. | `TestSecondCallPermitsNoDeficitOfACommitmentThatIsMet` |
| P6, 46124 before 10c521c9 | A slow leader had not applied a change to `stacked` that the sites already followed. It took the charge that they lacked for self-discharge, and released 682 kWh for a call of 590 kWh. | A status that is newer than the leader's state shows no such loss. | `TestRestLevelOfAnUnappliedFloorIsNoSelfDischarge` |
| 14385 at a6bdb883 | The bands of all sites widened for a call's power, also in a region that could give no more. The call lacked 25%. | The other regions widen again. | `TestBandsYieldToFirmPowerThatARegionWithATargetMayNotGive` |
| 45819 before 10c521c9 | In a call's last seconds the other sites' energy covered it, so trades resumed and the deferred sites stopped. The call lacked 10%. | Trades also wait for that power. | `TestCallKeepsThePowerOfDeferredSitesUntilItsEnd` |
| 42851 at dd336c27 | A site lost its grid, and the others went on offsetting its ramp for 2.5 s. | A stopped battery has no ramp. | `TestRampEndsWhenItsSiteLosesTheGrid` |

None of these was reproduced on real processes. I first blamed the planner for the P2 failure, and limited its release. The seed still failed,
probably because a delayed call's energy falls between the planning and the entry. Only the ledger can refuse that.

## Rates on new ranges

| Commit | Seeds | Failed |
| --- | --- | ---: |
| a6bdb883, with the first corrections of the checks | `minute` 30,000 to 32,999 | 1 |
| dd336c27, with two later corrections | `minute` 40,000 to 42,999; `market` 40,000 to 41,999 | 4; 0 |
| Between dd336c27 and 10c521c9 | `minute` 43,000 to 46,999 | 9 |
| 2ae653a2 | `minute` 50,000 to 53,999 | 12 |
| 52249b0e | `minute` 60,000 to 64,999; `market` 60,000 to 62,499 | 6; 0 |
| 2bc8c2f9 | `minute` 70,000 to 74,999 | 3 |

**The goal of 1 in 3,000 is not reached for `minute`.** No `market` seed of 4,500 fails. In the last two rows 9 of 10,000 `minute` seeds fail, which is about
the rate of a6bdb883 under the corrected checks: 17 of 20,000. So the gain over its 42 comes from the checks. The two rows before those are over twice as bad. Many changes of the product lie between those commits, and I did not bisect them.
Almost every remaining failure has its own cause. These recur:

- **An order yields to a later sale** by more than the check's model explains (42426, 52092, 53063). The planner has a time axis, margins and raises that
  this model lacks. I could not tell from the traces whose figure is right.
- **A frozen controller's last command** runs for up to 4 s after a call's limit (52942, 64944). S2 permits that, but the limit of a call names no such case, so I left the check alone.
- **A call runs on for an error of the registers.** In 53793 a checkpoint held the assumed register of a site that was silent before the call, and the next leader took
  the difference for a loss of 261 kWh. Leaving such a site out of the checkpoint would hide every real loss, so the register needs a mark. In 42799 the call owed a recharge's import.
- **A site without a lease is counted at a recharge that it does not make** (17774 at a6bdb883, 63738).
- **Sites that are cut off within a round trip of a change** stay off by that change, where the check allows less (50288, 51419, 52104).

## The full ranges

| Commit | `minute` 0 to 19,999 | `market` 0 to 9,999 | Rate |
| --- | ---: | ---: | --- |
| a6bdb883 | 42 | 10 | 1 in 577 |
| a3600f6b | 31 | 11 | 1 in 714 |

That difference is within chance, and the corrected checks alone would give 36. So these ranges show no gain from the product's fixes.
The `minute` seeds are 443, 805, 1780, 2025, 2129, 3514, 3628, 4228, 5730, 6004, 6283, 6314, 8177, 8723, 10019, 10442, 10744, 10783, 11210, 12122, 12773,
12980, 13499, 15949, 16165, 16345, 16941, 16972, 18222, 19386 and 19635. The `market` seeds are 142, 1669, 2826, 3049, 3877, 4595, 5880, 6215, 6936, 8626
and 9263. Only the two that broke a promise were traced:

- **10783, P6.** A site lost 318 kWh just before a call's first release, and the ledger had yet to count that. The leader took the loss for
  self-discharge, and released 532 kWh for a call of 450. Self-discharge is now limited to the margin within which a site recharges. The first guess, a
  site that charged for its grant, changed nothing.
- **16165, P2.** A controller restarted under a pending base, and understated its share by 5 kWh, as a restart must. A call then withdrew the unconfirmed
  part, on which the active commitment rested. A withdrawal now leaves what the charge above the active base covers.

**`day` seed 0 failed.** [One plan](one-plan.md#the-three-bugs) has the cause and the fix. It passed at a6bdb883. A region of one site gives 0 of its order of 211 kW for 6 minutes, while the
planner holds its charge for a fleet sale of 428 kW two hours later. The site has a raise, whose forced recharge of 225 kW would cover that sale, and the
others have 487 kW. So it must charge before the sale. 4e08af67 made the check count the raise's whole target in that case. A second reader rejected that as a new
excuse, because the site has the time to recharge later, and it was reverted. This is the open kind in which an order yields to a later sale. It needs
a planner with a finer model of time. The seed passed again at b98f3e04, after the patch for the case below, and is a regular test since.

The scripted case for it confirmed the physics, and found a bug that a6bdb883 has too: a sale got 67%, with 7, 10 or 20 minutes of notice. The planner
assumed that a site charges for its raise under an order, whereas the leader makes it charge only once the raise is forced. That recharge then fell into
the sale. Now a site under an order or a signal gains only the forced charge in the plan. If the sale then lacks power, the order yields, and the
allowances make the site charge. The sale gets 100% in all three cases. I rejected forcing every raise before a sale, because an order would then also
yield to a sale that fits beside the recharge.

## The ranges at d076734b

The full ranges were started in chunks of 50 seeds, and stopped after 23 minutes on a loaded machine. The table has the completed chunks, which are contiguous.

    make seeds PROFILE=minute SEEDS=7950 MAX_FAILURES=1000
    make seeds PROFILE=market SEEDS=3900 MAX_FAILURES=1000

| Commit | `minute` 0 to 7,949 | `market` 0 to 3,899 | Rate |
| --- | ---: | ---: | --- |
| a3600f6b, from the list above | 12 | 5 | 1 in 697 |
| d076734b | 17 | 10 | 1 in 439 |

**The goal of 1 in 3,000 is missed, and the rate may have risen.** Against the 42 of 30,000 at a3600f6b the difference is about two standard deviations.
Both the product and the checks changed in between, and I did not bisect. No seed broke a safety rule. `minute` 8168 and 8258 missed a target in chunks that were
stopped, and are not counted. All 29 fail again in a replay.

The kinds are model-labelled, by the symptom and the requests before it. No cause was established, so neither the product nor a check was changed for them.

| Kind | Count | Seeds |
| --- | ---: | --- |
| A call was requested at most 46 s before, and the power is above the target. | 13 | 1089, 2771, 4164, 5699, 6832, 6872, 6946, 7125, m1529, m2887, m3385, m3695, m3708 |
| The same, below the target | 7 | 748, 2223, 5238, 7540, 7839, m3428, m3445 |
| No call, and a site recharges at rated power beyond its region's charge order. | 2 | 1994, 2536 |
| No call, and the fleet is off its target. | 3 | 7536, 7557, m3674 |
| A sale is short. | 2 | m1602, m3652 |

In m1529 and 4164 a site was cut off just before the call, as in the kind that D3 causes.

### Reverts of single changes

The 27 seeds were replayed at d076734b with the product code of one change reverted at a time. **None of the six changes to calls, forecasts and orders explains
more than two seeds.** Whether the rate has risen stays open.

| Reverted on d076734b | Still fail, with the same error | Pass |
| --- | ---: | --- |
| 6be77457, the overlap for a deferred commitment | 27 | |
| eb682453, the least shortfall of a call | 27 | |
| c0def342, the margin of a load without a forecast | 27 | |
| a0bab1e5, trades suspended for forced floors | 26 | 2771 |
| 4fab5503, the refill after overlapping calls | 26 | 2223 |
| 263908ec, an order planned beside a correction | 25 | 1994, m3652 |
| a5d11f0f, a renewal without a Status | 0 | All |

**A seed that passes proves no cause.** One random stream draws the network's delays, the faults and the requests, so a change of one packet gives
a seed another scenario. a5d11f0f changes the packets of every run, and the three seeds that I compared have other requests without it. For the same reason it means
nothing that all 27 pass at a3600f6b and aedc7887. Only a sweep of tens of thousands of seeds with and without a5d11f0f could judge that change, and none was run.

2042ddf8, 2d3ff56b and 4a635207 do not revert cleanly, and were not isolated. Seven seeds already fail at bb12762a, which precedes them: 6832, m1529, m2887,
m3385, m3428, m3445 and m3695. At 2ec07b64, 21 fail.

m3428 and m3445 are the best start for a trace. Each has a raise past its `ready_by` and a call that is saved for a later start. About 6 s after that request, and 14 to 21 s before
the call, the leader replaces the discharge of the trades with charging setpoints, for a total of -192 and -117 MW. The check still expects the trades. I did not establish which is right.

## Traces at 8c6a65f9

Each seed was replayed with a table of every site's true power, its counted power, its ranges and its band, beside the terms of `canServeOrders`. The seeds from 600,000 are a new range.
None breaks a safety rule. The kinds are model-labelled. `g`, `l` and `m` mark `groups`, `limits` and `market`.

| Seeds | Cause | State |
| --- | --- | --- |
| m600647 | [A release leaves out the last answers](bugs/calls/release-leaves-out-the-last-answers.md). | Fixed |
| m70227, m600625 | [The check misplaces unreachable power](bugs/checkers/unreachable-power-taken-for-carried.md). | Check corrected |
| g20026, l20140, l600088 | Trades beside a call are suspended for released energy that no call has delivered. It must return to the shares, even where the contingency covers the commitment (E3). The check counts that contingency as spare. | The check lacks the rule. |
| g20102 | A site recharges in a group with an order. Other groups with orders carry only the call's power, and do not offset that recharge, so the call gets 18 of 150 MW. | [Fixed](bugs/trading/inner-recharge-shortens-call.md) |
| g20033, g600216, g600373 | An outer signal surrounds an inner order that its sites cannot reach. The inner groups carry less of it than the check expects. | Not settled. The first passes at e1dd8503. |
| m600207 | A purchase is accepted during a fleet stop, because it offsets earlier sales. | [Fixed](bugs/trading/opposite-schedule-accepted-during-a-stop.md) |
| m600457 | A sale is withheld for the time in which one site must charge for announced calls, as docs/trading.md says. Other sites could have offset that charging. | The check lacks the rule. |
| m600933 | A region's sale at the edge of admission gets the tapering power of three nearly empty sites, and lacks 529 Wh. | Open |
| g20289, g600265, l600146 | An order yields to a later sale by more than the check's model. | The known kind |
| 600823, l600112 | Cut-off sites offset the end of a recharge, which a new floor then postpones. No message could change their timetables. | The check lacks the case. |
| m500062 | A stop holds a purchase at 0 W beside an opposite signal. Settlement rightly credits nothing, and the check gives the error to the signal. | The check is wrong. |
| m600543 | A short call counts silent sites at zero (D3). | The documented limit |
| g600045 | During a call, the plan keeps the free charge for a pending commitment (D1). The check counts no commitment then. | The check lacks the rule. |
| g600856 | A group with an order offsets a recharge for its region's sale. The check expects that only for the fleet's. | The check lacks the rule. |
| m70199 | Not traced to a cause. A region with an order recharges beside a fleet purchase of 37 kW. | Open |

No excuse was added to a check, so the seeds in which it lacks a rule still fail.

### With the rules of a large fleet

About 25 minutes of one core's time went into five profiles from seed 700,000, with `-large-fleet-rules`, at ca810f1d. Four seeds failed, and none of their causes is one of those rules.
`offline` 700160 is of the kind of g20026, and `limits` 700086 of that of g600045. In `minute` 700345, a crashed controller's last command outlasts a call's limit.

**`limits` 700173 fails G2, because the simulation's first boot differs from a real one.** A controller that has never had an envelope replaces a sudden loss at its rated power, and a limit
counts such a site at zero. A real controller starts a new data directory with its stop in doubt, and so runs no power until its first envelope
(`TestControllerWithAnEmptyDiskStartsNoPowerUntilItsFirstEnvelope`). The simulation's `stopMarker` is never in doubt. With one that is in doubt until its first `Save`, the seed passes.
That change redraws the scripted tests, and is not made yet. The [failure of `day` 0](#day-0-with-separate-streams) also needs a recharge before the first envelope, so it probably has the same cause.

## `hour` seed 3

At 08384416 six sites recharged at 59 MW after blackouts, and a fleet order of 15 MW got -7 MW for 7.5 s. The first guess was that the check
counted the power of a region that its own order held at 147 kW. It did not. A table of the check's energy balance showed three sites held at rest for a
later sale. That trace and its scripts found one error of the check and three of the product.

| Error | Fix | Test |
| --- | --- | --- |
| For 10 s after a battery event the check gave a site no energy, and so also dropped its deficit of 1.25 MWh. The sale then seemed to have enough. | A site that recharges counts with its deficit (D1). | `TestOrderYieldsToTheDeficitOfABlackoutOnlyIfTheSaleNeedsThatEnergy` |
| The plan kept energy from orders so that a fleet sale could offset a region's net recharge. Settlement gives that error to the region, so the order yielded for nothing. | The bands leave that offset out, except during a call. Admission still includes it. | `TestRegionalOrderYieldsToNoOffsetOfItsRechargeForAFleetSale` |
| Dispatch exceeded the bands for the same offset, and the sale's sites were empty before its end. | The offset takes only unsold energy. | `TestOffsetOfARegionsRechargeSpendsNoSoldEnergy` |
| The plan assumed that a site refills after a blackout at its full power, where it uses a quarter. An order spent the difference, and a sale got 96 to 98%. | The site gets a setpoint for the charge on which a sale counts. | `TestSaleThatCountsOnTheRefillAfterABlackoutIsDelivered` |

Each change of the product moved the seed, and three of those runs failed for the second error at other times. I first built a check that accepted
that yield, because a region with a target cannot offset another region's recharge. It accepted one of those failures, and needed a model of peak power for the
next, so it was dropped. Requiring the refill also during the sale made the site's setpoint change more often, and the sale got 101.6%. Such a change
left the fleet about 300 kW above the sale for a second, about once a minute in that script. Dispatch had expected the refill to end where a setpoint had only sped it up, which is fixed.

**A fifth error needed a wider rule.** If the sites outside every regional target recharged during a fleet sale, and the only spare energy was in a region with an
order, the sale lacked that recharge: 59% of its energy in a script with three sites. Dispatch never gave a region more than its target and the sale's power. Regions
that have only orders and signals now also offset that net recharge (`TestRegionWithAnOrderOffsetsARechargeElsewhereForAFleetSale`). The checks already assumed
that. The plan did so only for an order that yields, so that order's estimate was 0 W while it got its whole power; it now has `Target.CarriesRecharge`. Suspending the order instead would have cost it power that the region has. Beside a region's own sale the limit stays, and the plan has it too.
My first version left the same limit in settlement and in an order's delivery, and no simulated check noticed. On real processes an order of 50 kW then showed 548 kW, with
a false `order_missed`. Both now use the rule of dispatch.

## The default seeds with separate streams

None breaks a safety rule.

**`minute` 163: a call catches up by 8% for energy that it already has.** The call starts without a quorum, and lacks 53 kWh while silent sites charge.
One of them is frozen and has stopped, so the fleet then exceeds the call, and the next leader's registers prove 146 kWh more than the samples. A correction may not exceed
the samples' shortfall. `CallCheckpoint` counts that only from the checkpoint on, which leaves 3.7 kWh. `TestNewLeaderEndsACatchUpForALackBeforeItsCheckpoint` has its script.
Since the leader also saves physical reaches, this seed no longer shows it. The seed fails at 940896ca, and the bug [is fixed](bugs/calls/catch-up-for-energy-already-delivered.md).

Letting a new leader start from the calls' `Diverted` energy made the seed pass. I did not keep that, because the same cap bounds a worse error in the other direction:
[a refuted import counts as delivered energy](bugs/calls/refuted-import-counts-as-delivery.md).

**`minute` 163 again: a call catches up by 50% for 4.5 s too long.** The seed drives the sweep of renewals, so [its shorter cycle](renewal-slack.md) redrew it. The call starts
beside a stop and a frozen controller, and all voters lose power while one site runs at twice the call. The next two leaders go on catching up, and the check finds the
call no longer behind from 31.2 s on. Every site in contact has a lease then. The cause was [an error from before the call in its checkpoint](bugs/calls/checkpoint-holds-error-from-before-the-call.md), which is fixed.

**`groups` 10: a region's charge order offsets no recharge for 5.4 s.** The leader accepts a near sale while a site with a share of 0.39 MWh is silent. It then keeps the free charge for such
shares, ahead of orders, as docs/trading.md says (`replacesSilentShares`). The check counts those shares until they expire. It excused the miss only while the sale was large, and an amendment made it small.
With that rule off after the amendment, the seed passes. The check needs a model of the rule, which would be a new excuse, so it stays as it is.

The last 2.1 s are the product's. A band that stops the discharge under a *charge* order does not mark the reservation as outdated (`isStopped` in `withholdSoldEnergy`), so the charge
that other sites gain is released after 5 s instead of 0.5 s. With that changed, the miss lasts 3.3 s and the seed still fails. I did not keep it, because the cost of more reservations was not measured.

## Corrections of the checks

Each states a documented rule. Where a correction accepts more, its test also alters the record or the script into the nearest wrong behavior,
which must still fail.

| Rule | What the check did | Test |
| --- | --- | --- |
| A region carries the fleet's claims only as far as the fleet lacks them, as in settlement. | It gave a region's excess to the fleet's sale. It now gives it to the region's, which it had never judged for that. | `TestCheckGivesTheRechargeOfARegionToTheSaleThatIsSettledShort`, `TestRegionCarriesTheFleetsChargeOnlyAsFarAsTheFleetLacksIt` |
| Trades stop before they take a release that no share could take back (D5). | It assumed a call duration of 4 hours, and counted charge beyond a share's limit. | `TestOrderStopsOnlyBeforeItSpendsAReturnableRelease`, `TestOrderYieldsToAReleaseOnlyIfTheSharesCouldNotTakeItBack` |
| A site with a deferred change to `stacked` trades only above that floor and its margin (D1). | It read the envelope's floor. | `TestOrderGetsOnlyThePowerOfSitesWithoutADeferredStackedFloor` |
| A region whose charge a call suspends has no target, also while the call runs on (D5). | It required the region to rest. | `TestRegionThatACallSuspendsHasNoTargetWhileTheCallRunsOn` |
| A call that owes energy runs on after its extra second. | It left that second out of the energy that the call needs. | `TestOrderYieldsToTheWholeOverrunOfACallThatIsBehind` |
| A raised commitment charges against orders after 12 hours (D1). | It knew no such time. | `TestTrackingWithAnOverdueCommitment` |
| A silent site follows the timetable that reached it (D2). | It expected a region to stop for a call that no site had heard of, and a timetable with a first lease or in a blackout. | `TestSiteThatMissesASecondCallFollowsItsTimetable`, `TestSiteThatRecoversInACutNeedsNoTimetable`, `TestReturningSiteNeedsATimetableOnlyAfterItsFirstSetpoints` |
| A call lasts its duration, whatever the calendar does (R6). | Two leaders' calendars could shorten it to nothing. | `TestCallLastsItsDurationWhateverTheCalendar` |
| Calls that overlap have one refill, which precedes a later sale (D5). | It counted only the calls that still ran. | `TestOrderYieldsToTheRefillOfAnEarlierCallOnlyIfTheCallsOverlap` |
| A saved loss releases the share of an islanded site (S4). | It ignored that envelope within 4 s of an injected loss. | `TestCheckSeesTheReleaseOfAShareRightAfterALoss` |
| A step is timed to within half a round trip. | It held a sale of 8 s to 1% beside a step of many times its power. | `TestSaleToleratesAStepOnlyWithinHalfARoundTrip` |

A second reader went through these in the code, and ran none on real processes. Four go beyond the known errors of the checks: the extra
second of a call, its elapsed duration, the refill of overlapping calls and the release of a share. They were accepted as statements of D5, R6 and S4.

**One further change was withdrawn as a new excuse.** It concerned the most frequent kind. A frozen controller and a cut send the same messages, and D3
chooses the utility: the other sites deliver the silent sites' discharge too. The check requires the opposite, and another test requires
D3, so no center can pass both. f61d0cc4 made the simulation's check accept exactly that excess. But the fleet is then really off its target, and
hiding that would improve the count and no dispatch. So those seeds fail again, and docs/limits.md has the bound. This kind alone is about 1 seed in
1,900. The rates above from dd336c27 to 52249b0e were measured with that change.

I considered adding only the part on which the call depends. In seed 4917 that is 0.34 MW in place of 9.4 MW. It is still over the tolerance, and in most
seeds no trade runs beside the call, so that nothing changes. I did not build it.

## What failed

- **The first attribution to regions was too eager.** It gave a region every excess of the fleet, and `market` 233 then failed: 0.4 s of error made
  a regional purchase of 140 kW short by 1.2%. Settlement divides energies, in which such errors cancel. Only an error that outlasts the response time now reaches a region.
- **Limiting the spare charge by each share's limit** passed the scripted release, but not seed 11886. The spare charge includes the contingency, and
  the rule concerns the release alone.
- **The call's extra second in every balance** broke two tests that hold the check to the exact energy. It counts only for a call that is behind.
- **Judging a region with an ended target like any region in doubt** accepted any power there. It may now only rest or follow a target that its sites may know.

## `day` 0 with separate streams

The fleet is 856 W under an order of 62 kW from 16.8 to 20.7 s. A site below its floor recharges at 0.5% of its rating before its first lease. It had been
refused as unregistered, and dials again only 4.4 s after its registration. The center has no status of it until then, so only an earlier dial could help.
The check has no excuse for that, and none was added. The seed stays in `knownFailures`, and still checks safety for the whole day. Its failure would hide
a later error of tracking, so `TestLongProfiles` also runs the day with its single stream, as before.

## `day` 0 with a single stream

It passed at d296bc23, and fails at 44fb12b4. A call of 57.5 kW starts at 29,107.8 s, and lasts 4,573.0 s. The check expects its end by 33,680.8 s, and the sites end it at 33,684.2 s.
They do so exactly at the calendar time that the leader put into their timetables 30 s before, so no envelope was late. That time is 15.9 s after the call's first end on the calendar, so the end had been moved.
It is 3.4 s, or 0.07%, beyond the call's duration in true time.

A replay at 44fb12b4 showed that the call's samples and their comparison with the registers [used different clocks](bugs/calls/clock-rate-miscounts-a-long-call.md), which is fixed.
68ca770d had kept the seed as an expected failure, but there it passed, because other changes had altered its draws.
