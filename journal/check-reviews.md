# Reviews of replaced checks

A check that is replaced must be as strict as before, and someone who did not write it must confirm that. This entry
records those reviews for the changes after `b11ac84`.

The standard is that a check judges what the user gets. An excuse is right only if the run made the miss unavoidable for
any controller, or if D1 requires it, and it must bound power as well as time. An excuse that ends once the excess has
supplied the missing energy counts as bounded.

## Too loose, and tightened

All fixes but the last have a unit test. "Shown" means that a scripted run of the wrong behavior passed the old check.
The other rows come from reading.

| Change | Wrong behavior that passed | Fix |
| --- | --- | --- |
| `8e9bbfb`: a call for the whole commitment may lack 1% | An order took ten times what the call lacked (shown). A lowering of the commitment during the call also reduced what it was owed (shown). | `e9f8478` |
| `522ef97`: a regional sale's settlement may be off by the fleet's steps | Without any claim of the fleet, another region's step allowed an error of a whole sale (shown). | `5c53861` |
| `dfaa595`: an overrun is credited only to the call that runs on | The running call then always looked behind, so a call that had all of its energy ran on for its whole limit (shown). After a call of 4 hours that is 149 s, at any power. | `66f1d57` |
| `dfaa595`: an order yields to a sale's recharge | Any import against an order, for any lack. | `69b534a`, `b624cab` |
| `481d386`: the first sale of any power ends the time for a recharge | An import against an order, although a sold charge covered the later sale (shown). | `c7f6aa8` |
| `0f314cb`: a site that returns to service may take a raise's floor | Any shortfall of a sale after a raise that had ended or was refused. | `158bd81` |
| `942a958`: a share may cross a loss of charge | For 3.2 s after any event of a battery, a share of any size, and the charging for it. | `cd7f7f5` |
| `4d99d51`: a silent site near its limit may deliver less | A site whose range had shrunk by 1 W stopped or imported. The change was in a commit about memory, without a test. | `a9f28ae` |
| `e963cdf`: a site that fell silent in a recharge has no timetable | Any power of that site afterwards. It had no test. | `a9f28ae` |
| `b0952c0`: a stalled site process leaves a run without a verdict | A read without a timestamp, or an understated age beyond the 100 listed violations, was blamed on the stall. | `a836f7e` |
| `981e35f`: a call that runs on may take a sale's energy | A call that had its energy and ended on time still counted as behind, so a sold charge in the next 5 s could be settled at zero. | It must lack energy 1 s before. The seven seeds of that change still pass. |
| `feee2be`: what an ended call left unused is not spare | A call that was cancelled before its start counted in full, so the commitment excused any shortfall of the running call. | `a9f28ae` |

With the first three fixes and those of `0f314cb` and `942a958`, 1 of 1,200 `minute` seeds failed. Without the last,
1 of 500 `market` seeds did. Both seeds, 723 and 70, failed in the same way without the fixes.

## Sound

| Change | Reason |
| --- | --- |
| `8e9bbfb`, the rest | D5 forbids a release beyond the commitment, and S2 tapers the last energy above a floor. The limit is 0.5 s of the call's power, as for the release. |
| `54d4ff6` | The bound comes from delivered messages and is zero without an event that the center cannot observe. Three mutants still fail. See the limits below. |
| `4ca3f65` | A frozen controller and a cut send the center the same messages. The excuse is that site's earlier power, until its lease ends. |
| `e3a9f5f` | The same unobserved error applies to a reduced target, and bounds what a call makes up. |
| `1cea538`, `ea943e8`, `42900a8` | They assign a measured error to the right sale. The check of tracking still judges all of it. |
| `69b534a`, `2ac7478`, `8daf4dd` | D1 ranks the commitment, a call and a sale above an order. A recharge may add no more within 3 s than the sale lacks. |
| `b6ea573` | Trades lose at most 3 s of their energy, and a call makes up no more than it lacked. |
| `58f2f7c` | The share must fit the charge under the floors of 0.6 s before. |
| `a74d2b4` | The requests do not determine a region's part of a fleet order. A suspended region may import only its sites' recharges. |
| `e629441`, `ab41e8f` | They decide which of two orders is the newer one, and excuse no error. |
| `981e35f`, the rest | Each term is an error that the batteries made. A mutation of settlement fails the same 20 of 110 seeds as before, by its author's run. |
| `d0ca863` | A newer status requires more readings, and one that stays missing still fails. |
| `b0952c0`, the rest | A stall of a site process can turn a failure into a run without a verdict, but never into a pass. |
| `87876c0`: a slow link's readings are stored after 30 s, not 6 s | The test on sockets became one of a briefly slow link. A unit test has the 30 s, on the only flag that holds readings back. |
| `1c19f6f`: a repeated envelope prolongs a lapse | D2 gives that to the site's own node. The test still requires the lapse after the last one, and now that a late one revives nothing. |
| `f589980`: other deadbands and ramp steps | The deadband fell from 0.25% to 0.1% of the target, and its examples still lie 1 W to either side. A ramp has 4 steps for 2, each smaller, and must end in the same 3 s. |
| `cf29fc3` | Settlement was not checked at all in a run with a blackout. |
| `344e87e`, `59721f4`, `b624cab`, `ed4f400`, `5c20103`, `c7f6aa8`, `a9f28ae` | They are stricter. |
| `dfaa595`: drift, rounding and a withdrawn interval | Each term is measured, or is 0.5 Wh. |
| `18677c0`: the regions carry the fleet's addition once | No controller can give them more without putting one off its target. |
| `497c1ee`: one renewal may be unacknowledged | Only the next report acknowledges it. The acknowledged lease must still have begun after the faults. |
| `72d1aa7`, `d64dd2a`: other times for the cut after an election | The earlier times, up to 160 ms, still pass. |
| `6db74b5`, `dbc7e31`, `76eb630`, `98d79f1` | The behavior changed on purpose, and the new expectations are as exact. |
| `11cfa94`: 24 sites in place of 18 | The 18 are rated at 3.6 MW, and two tests ask for 4 MW. Both fail there at the rating. |
| `141568b`: an island uses its share | S4 releases it once the loss is saved. |
| `0e40c45`, `e63e215`, `7cb5157`, `f0dc63f`, `be279ff` | They add expectations, or follow a new wording. |
| `8cccdff`: the release test ignores an order's estimate and warnings, and `metered_until` | None is stored. The archive's only such warning is about present contact. |
| `7dddcf4`: it ignores audit records of later entries | Every record of the saved response is still compared. |

## Changes from `5a86556a` to `08384416`

| Change | Verdict | Evidence, and the fix |
| --- | --- | --- |
| `37c4f36d`: a requested reserve explains an early move of the shares that it displaces | Too loose | A temporary raise that was due in a day explained the move too. It now counts only once the site may have to charge for it. |
| `37c4f36d`: a silent site no longer keeps its demand limit against a known order, but may shave a load that has risen | Stricter, with one gap | A load that rose by 420 kW excused that much at a site that shaved nothing, so the other regions could stop (shown). The excuse now ends at the power that the site adds for the rise. |
| `24a96ebb`: `TestRangeCoversAStepWithinARoundTripOfACut` sampled from 3 s after the fault, not 1 s | Too loose | A wrong range in between passed, and after a plain cut the range could hold 2 s more of setpoints. It now samples from the fault on, and a cut has its 1 s again. The product passes. |
| `5be69c87`: `TestCallStartsAtEverySiteThatReleasesAShare` compared only proportions | Too loose | A release of any size passed. The supposed margin of 6% is the batteries' loss of 5%, and 0.35 s. The test compares absolute powers again, after that loss, and bounds the release by the call and 1 s. 59 of 60 seeds pass, as before. |
| `5ebd3c6e`: at 4,002 sites, a site may lack an envelope for 7 s in the loss of a zone, not 4 s | Too loose | The old limit was below the renewal interval, but the new one passed a search of 6.9 s. Sites now record their sessions, and each site of the lost zone must have a new one within 3 s. The slowest of about 1,330 took 1.1 and 1.2 s, in one run of each zone. |
| `4e00192a`: the fault load's E1 check also samples the shares at each read | Sound | Each added sample is a true sum, the window around a read becomes shorter, and P2 is checked at more instants. |
| `c5acbd92`: the test that a very large fleet is probed for isolated requests | Sound | The behavior changed on purpose, and the new test is as exact. `TestVeryLargeFleetIsProbedIfReportsDoNotDecideALowering` still requires the probe that remains. |
| `ba254c0b`: a script detects the mutant that spends the shares of silent sites | Sound | The script fails with the mutant and passes without it. Another mutant still shows that the simulation's check of E5 can fail. |

In seed 28 of the call's test, the call starts from free charge 0.35 s before the release. One site takes much of it, and later
splits spread it. So that seed lacks the test's premise, that every site starts at its floor.

## Changes after `08384416`

| Change | Verdict | Evidence |
| --- | --- | --- |
| `550ba55c`: a killed site behind a proxy keeps its offline part | Sound | A proxy's close proves no stop. Without the proxy, or without the part, the same history still fails. |
| `79bfb5c7`: a deferred floor's margin follows the registered efficiency | Sound | The center knows no other. With 60 kWh the site must still serve the order. |
| `ca69b321`: a silent site's recharge counts in the energy balance | Sound | Only the missing energy of a site that recharges counts, and 8 Wh in place of 10 still fail. |
| `ceec0816`: 34 ms in 10 s for the drift of a site's clock, not 20 ms in 3 s | Sound | The test now allows 38% of the drift, and allowed 74%. The change that it tests was later reverted. |
| `1763dc19`: only a call of 21.7 s must be independent of a controller that froze before it, and one of 60 s must catch up | Too loose | In between nothing was tested. Calls of 22, 31 and 36 s got 31, 51 and 58% of their energy, and 102 to 103% before. The limit is now 43 s, and a test covers 10 to 43 s. |
| `261ee990`: a stated curtailment counts as a higher claim | Too loose | Once any was needed, one of any size passed, so a site that delivered nothing of the award's signal passed (shown). It must now fit the orders, signals and sales in the scope. A first bound netted opposite sales, and wrongly failed seeds 3, 7 and 46. |
| `261ee990`: a call excuses an award's miss | Too loose | A call in the last seconds excused every earlier miss (shown). It now counts from its request. |
| `261ee990`: `verify` takes the awards from the center's reports | Too loose | A saved award that the center had lost was not judged (shown). It is now a violation. |
| `261ee990`: the claim kind `Award`, held energy in the balance, and the bound of the contingency | Sound | Each term is zero without an award, and at most its requested power for its duration. The balance can excuse an award's own signal, but the check of its misses does not read the balance. |
| `3b0d04c3`: a released offline part that no envelope reached does not count | Too loose | It used the center's own anchor time, also in runs without limits. The part now counts while the site's envelope has offline power. This comes from reading, and has no test of its own. |
| `3b0d04c3`, `7b1a0d34`: a site's range, share and supply for a call end at its limits | Sound | Nothing changes for a site without a limit. `verify` derives its bounds from the requests, and "uses too little" fails. See the limits below. |
| `c177fc91`, `8478a816`: nested scopes in tracking and settlement | Sound, by reading | Without groups the tree gives the old sums. A group's error passes outward once, at its measured size, and only where no order asks other sites for it. |
| `TestEachPrintedSetOfFlagsLoadsItsFile`: a schedule that loads need not fit | Too loose | Any error after the preview passed. Only the refusals for capacity and for a past date do now. |
| `4f969cec`: `TestRestrictedTokenChangesNothingOutsideItsScope` sets prices with a second token | Stricter | The token with a maximum power must now be refused, and the other one is still refused outside its scope. |
| `5babefc7`: the tests of restores and `trust-disks` | Stricter | Two documented losses became requirements, and the one for refilled disks has a mutant. The tests of the remaining limits still show the loss or the warning. |
| `179c4210`, `bdd3e7cc`: the tests of resumption | Sound | The behavior changed on purpose. Another key, an old ticket and an expired certificate are still refused. |
| `c74d0444`: a script replaces seeds 5040 and 2000003 of the purchase at the edge | Sound | Both seeds still pass, with errors of 0.005% and 0.92%. |
| `ff7b4abf`: a very large fleet is probed 1.25 s later | Sound | The time changed on purpose, and is compared exactly. The age of evidence is unchanged. |
| `550ba55c`: a site's offline power is read at the end of its lease, not at the start | Sound | That is where the part applies. The tolerance is unchanged. |
| The mutant of a removed voter accepts `[sS]hould not` | Sound | It matches the two assertions of its test, and both state the rule. |
| The fixtures of the watchdog, the read replica and the decoding backlog, and the test of packed outlooks | Sound | They follow new signatures, or moved with their code. No limit or timing changed. |

With these fixes, 60 seeds each of `offline` and `limits` pass, and 55 of `awards`. Its seeds 8, 41, 53, 54 and 58 fail in the same way without them.

## Changes after `aedc7887`

The checks of awards had a separate review.

| Change | Verdict | Evidence, and the fix |
| --- | --- | --- |
| `0c911a9b`: the claim check measures a sale with `ComputeSaleShortfalls`, which changed with settlement | Too loose | The new attribution is right by D1, but the product finds risks with the same function. When it returned no shortfall, all of the first 12 seeds passed (shown). `sale_overcredited` now bounds a sale by plain sums. That mutant fails it, and 174 sales in 150 seeds pass. |
| `f8de475e`: a round after a stall may examine 3/8 of the fleet, not 8 parts | Too loose | The old test was right, and the change has no measured gain. The old test is back, and the product passes it again: without an order, only a lasting backlog gets large rounds. Their size is now tested too. |
| `49c4910a`: a resumed site's spool may hold any reading since its return, not 2 | Too loose | That allowed 13 s of unconfirmed readings. The product passes the old limit, so both apply. |
| `186ec92d`: the test of backoff has 7 nodes, not 18 | Too loose | The backoff with 18 nodes is intended, but it had no upper bound, and their backoff from rejections had no test. Both are tested now. |
| `9020a5bc`: a cut starts at each machine's last envelope | Sound | The time of doubt moves within the cut's marks, and keeps its length. A step at the first mark now fails. With few envelopes the last one can precede the cut, which the marks still bound. |
| The marks of a synthetic cut span all gateways | Sound, by reading | A gateway without marks can only shorten the cut, and a return is timed from the earliest mark. Unequal counts are refused. |
| `8d170b26`: the read-back takes a missing status before the readings | Sound, by reading | The old order required a reading that was taken after the query. A site without a status, or without a reading up to it, still fails. |
| `1f14c812`: a retired site counts until its offline timetable ends | Sound | Its true power counts only while it follows that timetable, and a site at rest departs as before. A double delivery now counts against the center. |
| `d4c98148`: an avoidable recharge counts up to its region's target | Sound | A region that meets its order would lower its other sites by the same power. A region below its order still owes that much, up to the whole recharge. |
| `6a99f9fb`, `487a34d1`: the label `approximate` | No excuse | No check reads it. Seeds 57 and 126 of the claim check still fail with labelled estimates. The label corrects no estimate, and every estimate that ends with the sites' energy has it. |
| `c7ee9851`: the mutant of a token's sum of trades | Sound | It still leaves only the new trade in the sum, and the same test detects it. |
| `a5d11f0f`: a renewal needs no Status for one report longer | Sound | The behavior changed on purpose. The next anchor still requires one, and both mutants fail. |
| `4328c42d`: 0, 6 and 6 gateways for each voter, not 4 | Sound | The behavior changed on purpose, and the test has more cases. See its cost below. |
| `154b4eab`: one definition of a disruption | Stricter, by reading | An earlier fault or a change of a reserve no longer explains a short sale. |
| `e595c6b3`, `3efc140c`: a lasting error needs a lost answer, not a listed seed | Sound, by reading | The earliest cuts alone may have it, and only if the loss is observed. In the test of isolation, that is any three of the four seeds in place of one. |
| `e05fb458`: mutants replace seven seeds | Sound, by reading | By its author's run the seeds passed without the fixes, so they tested nothing that the sweeps do not. |
| `5f8e041f`, `8bbd41c4`: sweeps leave `make test`, and three scenarios run in turn | Sound | `make test-sweeps` has every skipped test, and CI runs it. Those scenarios had missed a target on saturated cores. Their files and limits are unchanged. |
| `0dcf2a28`: the model of calls stops early, the browser tests share a process, and a fuzzed site index ends at 2^24 | Sound, by reading | The model keeps its assertion, and each tab has its own storage. That index is still refused, and a receiver's table grows by slot, not by site. |
| `f3d4b35e`: convergence allows the previous lease for 2.5 s after a renewal | Sound, by reading | It follows `a5d11f0f`. It is looser for a lag of 3 reports within that time, and stricter for every other lag and time. Its test refuses five wrong leases. |
| `efd22589`: the fault load ignores `final` in the refusal of an unknown operation or field | A new exception | A gateway of a6bdb883 answers so, as the upgrade notes say. The check first matched only the text. It now also requires a node that is not yet upgraded, and `self_test.py` shows that another fails it. A key whose attempts were all refused must still be unsaved. |

## Speed changes after `aedc7887`

A local build had the thresholds of watches, shards, parallel passes, pools and backlogs lowered to a few sites, and its nodes had the race detector.

| Subject | Test | Result |
| --- | --- | --- |
| Resumed sessions | 40 real sites through cuts in each direction, beside a revocation, a retirement, a stop, a raise, a call, a new authority and two crashes | A resumed session was recorded without its authority, which gave 25 false violations. The run passes with the fix. |
| The same | Reading | A session keeps its cipher and its counters, so no nonce repeats. An old Receipt could [confirm a later Report](returning-sites.md#no-handshake-before-the-lease), which is fixed. |
| The same | 300 seeds with a watch for every site | All pass. |
| Renewals without a Status | A like run with the controllers of a6bdb883, and 3% loss | It passes. The center counts a lease from the envelope that it issued, and the site states an end that its Report did not cover. |
| Shards and parallel passes | That run, `trading`, `groups`, `limits`, `standby-call` and `every-action` | No race. `every-action` failed tracking and a trigger while the race detector and a second cluster saturated its two cores. Without the detector it passed. |
| The cheaper settlement | 5,993 reports of 200 generated histories, before and after `6d58e769` | All lines are identical. |
| A dispatch round in several entries | 120 seeds with 150 bytes for each | All pass. |
| The handover of a starved leader | Reading | It needs 10 s of leadership and a follower with 20 points more of its CPU time, so equally slow voters never hand over. |
| The later takeover of a large gateway, and bounded lease rounds | Reading | They cost only time. A site closes its watch when it suspends, 3 to 5 s into a freeze. The earliest sites of a gateway with 12,000 can thus miss the notice, and search 2 to 4 s later. |

**Gateways on the followers cost more under a slow follower.** 40 real sites on four gateways took four orders a second, and a follower's
links were delayed by 400 ms for 10 s. These are the slowest orders in ms, for five seeds on a busy machine. No run had a violation.

| a6bdb883 | Without `4328c42d` | With it |
| --- | --- | --- |
| 627, 473, 432, 687, 559 | 862, 336, 559, 899, 1,020 | 1,219, 669, 432, 3,631, 1,616 |

Gateways leave that follower after about 4 s. With a frozen follower, the slowest order took 343 ms, and 299 ms with a6bdb883, in one run of each.

## Changes to `tests/faultload` up to `adfda321`

A second model read these changes. It ran none of them, and tightened none.

| Change | Verdict |
| --- | --- |
| `adfda321`: P5 also dates a status by `site_timestamp` | Justified, but weaker. An age that is understated by over 22 ms against both the next reading and a true timestamp still fails, because the site takes the timestamp with the sample and the checker knows its clock's error. The timestamp comes through the API under test, though, and counts for every session, suspended or not. Old values with a fresh timestamp and a matching age now pass P5, as does a timestamp in the future. The site's own record of each status would close that. |
| `efd22589`, `adfda321`: API7 and G3 excuse an unknown operation or field | Sound. The first form excused every node, which hid a relayed final refusal. The second excuses only a request sent before the end of that node's upgrade, as the changelog states, and has a self-test. A saved key whose attempts were all refused still fails. |
| `adfda321`: F1 while the leases end | Too loose. No controller can end the leases at once, but the excuse bounds only time. From the first to the last fallback, any shortfall passes, and so does any excess of the sites that still have a lease. The manual's bounds, 7 s and the sum of the differences, are not checked. A period that lies wholly in that interval counts as passed. |
| The stream needs no event for a signal's value | Sound: `docs/exports.md` has that value only in `totals`. |
| G2 ignores a charge of up to 0.5% of the rated power | Sound: `docs/power-limits.md` exempts it. It is bounded for each site, and excuses no discharge. |
| `07e12036`: G1 allows a discharge under a charge order | Justified, but wider than its cause. It allows any discharge throughout an order of the site's scope, and not only after a move. A discharge for another scope still fails while the site's own scopes have no order. |

## The load of `scenarios/small/authority.yaml`

Its load was changed after it failed. An independent tester (a model) found **no sign that this hid a bug of the product**.
Neither the earlier load nor its failure is in the history, so 12 other loads ran at `255aa4f9`. They had orders of up to 6 MW, four a second, reads,
reserve changes, a larger or longer call, a near raise and a doubled commitment. The present load and 11 of those passed.

The other failed P2, "shares rose by an unexplained 0.132 MWh", in every run. It has orders of `[-1, 2]` MW, `reads: {per_second: 20, zipf: 1.1}`
and `reserve_changes: {per_second: 2, percent: [10, 90], zipf: 1.1}`.

| That load | Result |
| --- | --- |
| Without `replace_authority` | The same violation, so the replacement is not the cause. |
| Also without the cut | The shares rise by 1.12 MWh instead of 0.96 MWh at the same instant, so they replace no silent site. |
| Without the first `kill_sites` | It passes. |

That is a false alarm of the checker, and it is open. A site's reserve rose while its controller was dead, and its share moved when it returned.
By reading, `getDisplacedShare` looks only at the time of the request, when that site was surely silent, and so explains none of that move.

## Changes from `f4d733b4` to `783ca27b`

By a second reader (a model), who wrote none of them.

| Change | Verdict |
| --- | --- |
| `7c05902b`: separate random streams | Scripts keep their streams: 12 runs of four profiles have the same log digest and event count before and after. The 300 `minute` seeds reach 110 kinds of event, against 109, and track 3,102 targets, against 2,795. Three small sweeps drew less: `market` had no fallback, `offline` no stop, and `limits` reached a limit 36% as often. **Tightened:** each has twice the seeds, and the first two require those events. `TestRunIsDeterministic` covered only the shared stream, and now covers both. |
| A site may keep its floors (`verify`, `check.py`) | The values are exact, but a site that never lowered its floor passed. **Tightened:** `verify` permits 30 s without a fault or a possible split, and `check.py` none at the end. Each has a planted error. |
| The release test's fields for aedc7887 | No older archive has these fields. After a restore, a false `enforced` or an empty list of running sites passed. **Tightened:** both must be `pending`, a stop must count its site, and the accruing uncertainty may not fall. A limit's counted power and a call's warnings stay unchecked after a restore. |
| `804eb876`: a later trade cancels no token's order | Looser by intent, because an unreleased fix was undone. The check at placement keeps its mutant. The expected failure covered only a later order, and now also a schedule and a signal. A later award has no test. |
| `TestSilentSiteMovesAfterItsLeaseAndGroupsSurviveARestore` | Sound: it is aedc7887's test again. |
| A stated curtailment of outer trades explains power | Sound, but it had no test. `TestOuterCurtailmentNeedsALackOfPowerAndExplainsOnlyItself` has four wrong behaviors, and all fail. |
| Awards are judged beside what a call leaves of the lower trades | Sound by reading. It changes the one expected power, and widens no range. |
| A region's sale may be settled short beside an opposite claim | It follows the reversed rule, and permits only what the batteries cannot deliver (`TestRestingRegionMayBeSettledShortOnlyIfItCannotDeliver`). The bound has no sign, so only the tests of `position` and `settlement` require the shortfall. |
| The replaced tests of `dispatch`, `position`, stops, recoveries and evicted readings | Sound. Each expects an exact value of the reversed rule. The silent region's rows keep all five old values. |
| Limits with arriving sites in the simulation | Stricter, except that a retired arriving site excuses a pending limit, as a retired member does. |
| `Successors` and a stopped follower in the tests of replication | Sound. Only the setup changed. |
| `4020583f`: a lack of energy also justifies an outer curtailment | Sound by reading. It is the condition of the award's own scope, for one direction only. A curtailment beside enough power and energy still fails. |
| `79c75cf8`: a site that keeps its floors may confirm a share | Sound by reading. The old test forbade every higher share. The model's test now requires that the charge holds each confirmed one beside the kept reserve. |
| `736b6a54`: two rows of `TestCalendarTimeAfterARestartOfAllVoters` wait longer | They state the fix's cost, which is `missingClockTimeout`. The tolerance is unchanged, and the test now requires a calendar time. |
| OpenADR's refused call is announced instead of immediate | Sound. The retry after a refusal is the same, and an immediate call now has slots of its own. |
| Mutants with new patterns | They state the same defects. I ran seven, and all are detected, including the one that depends on the `offline` seeds. |

**The upgrade in `tests/faultload`** now goes from cluster version 6 to 7. Its probe drops a direction from a limit, which must be saved beside an old voter and refused at the end.
No request may be refused as unknown or for the upgrade, which replaces the check that version 6's features are refused. Three excuses for a6bdb883 are gone. One run of each load from aedc7887 passed.
The same reader made this change, so it has had no review.

## Changes from `d5ba740b` to `8c6a65f9`

By a second reader (a model), who wrote none of them. It compared every removed assertion of that range with its replacement.

| Change | Verdict |
| --- | --- |
| `carriesOuterSale` | Sound. It permits only the power between a scope's reach and that plus what the untargeted sites lack, and only if the scope has no sale. Several scopes may each claim that lack, but the outer scope's check bounds their sum. Its test has five wrong behaviors. |
| `addUncreditedCancellation` | Stricter for a scope that cannot run. Under a limit that leaves any power it demands the full credit, which is a known issue of the product, so it could not find that one. |
| `markUnneededExcuses` | Sound. An empty excuse counts against the scope, so skipping one cannot hide a violation. The checks of sales and awards read excuses only in the scopes that it leaves out. |
| `isCharging` without the awards | Sound by reading. A purchase that it newly counts as displaced needs an alarm. |
| `TestOverloadShedsOnlyReadsAndReserveChanges` | Too loose. It counted any marked request as refused, so a read that left the shedder with the mark passed, although the leader would serve it. **Tightened:** only a change of reserves counts. |
| `TestGatewaysSpreadOverTheAvailableFollowers` | Too loose. It read only the gateways' own choice, so a stream that a voter kept for a gateway that had left passed. **Tightened:** it counts each voter's streams again. |
| `TestLaggingVoterCannotReadmitRevokedKey` | Sound. Its assertions are unchanged, and `TestLaggingBackupCannotReadmitRevokedKey` has them for the other voter. |
| `TestValueOfARestartedSequenceIsAnsweredAsSuperseded` | Sound. The value is neither applied nor refused, but its answer must say so, and the earlier power must stay. |
| The tests of suspended sessions | The behavior changed on purpose. A session without a Receipt must now stay open and its site must go on searching. |
| `TestOppositeSchedulesCancelEachOtherOnlyIfTheirScopeCanRun` | Looser by intent for a partly stopped scope. The former expectation stayed as an expected failure. |
| The other expected failures that became regular tests | Each keeps its assertion, or has a stricter one. |

## Changes from `8c6a65f9` to `d2376008`

By the same reader, from reading.

| Change | Verdict |
| --- | --- |
| `carriesOuterSale` accepts a signal, also under an outer order | Looser by intent. The other sites count at what they can hold for an hour, which in most seeds is little, so a scope that cannot reach its target may carry nearly all of an opposite signal. One that can reach it always could. The size of the outer claims still bounds it. |
| `computeCarriedExcess` gives a region its unreachable power | Sound. It moves a measured error between sales, and drops none. |
| `verify` lists 100 violations that a stall can cause, and 100 others | Looser in one way. A stall can now invalidate a run with over 100 late fallbacks, of which only the first 100 are compared with it. That is never a pass, and any other violation still fails the run. |
| Three scripts of the simulation no longer depend on their draws | Sound. No assertion changed, and one has four seeds in place of one. |

## Changes from `d2376008` to `e1dd8503`, and three earlier ones

By a third reader (a model), who wrote none of them, from reading.

| Change | Verdict |
| --- | --- |
| `holdsDemandLimits` | Sound. It applies only while every claim of the scope is an award without a value, permits only an excess, and ends at the lowest power that the limits leave. Its test has three wrong behaviors. It sets `DemandLimitRise` itself, so only the seeds cover how that is computed. |
| `measureRenewedRecharge` | Sound. It widens the range to one site's recharge, and adds nothing to a change that was counted. A recharge that goes on still fails. |
| `innerPower` in `boundRegionalErrors` | Sound. The error is the region's measured one, up to what its order asks of its other sites, and the region's own check still judges it. |
| A later limit or group move is a disruption of a sale | Wider than its cause, and not tightened. Like a stop, one in any scope counts, and so does a limit that is raised. It must lie within the sale, an alarm must name the sale, and `CheckRanks` bounds the power. |
| `statedError` in the rest margin and the share limit | Sound. It is twice the stated error, which is the product's documented margin, and zero in every profile. The check of floors is unchanged. |
| `full-inverter-keeps-commitment-pending` waits 300 s | Sound. The bug was a commitment that stays pending, and the charging needs 240 s. |
| A share capacity of 177,904 Wh | Sound. It is exact, and its formula is in the test. |
| The fixture of OpenADR's recovery sets `LostPeriods` | Sound. A real recovery sets them too, and no assertion changed. |
| The API's fixture takes every lost site for a copy | No assertion was removed. No test of the API has a lost site that is not a copy, so only those of `settlement` and `telemetry` cover that. |
| `discarded-telemetry-pays-stopped-sale` | Too loose: any negative energy passed. **Tightened.** |

## Gaps of `aedc7887` that are closed

[The checks of the profile `mixed`](mixed-profile.md) run in the other profiles too, and these were tightened with them.

| What passed | Now |
| --- | --- |
| Any power toward an infeasible target, too small an allowance, and an error that paused for 100 ms every 3 s | `CheckRanks` fails each, in all profiles but `hour` and `day`. It also bounds the power of a sale that a disruption excuses. |
| Any power in the seeds in which sites move between groups, until the faults had ended | They are tracked like the others. |
| Any settlement of a sale after a run's first fault | Only a fault within the sale's own time skips it. `CheckCredits` bounds it by its own batteries, except within a lease of a fault. |
| A curtailment of all lower trades, if the award lacked any power | Beside a single award it may not exceed that lack, and 10% of the reach. |
| In `verify`, any sum of the sites without a lease | It must fit the limit's default. |
| In `verify`, a limit that was never enforced, if one of its sites was retired later | Only an earlier retirement excuses it. |

The excuses `commitment` and `call_behind` are unchanged. Each ends once the missing energy is supplied, which this entry's standard accepts, and neither bounds the power.

## Limits that remain

- An award's stated base is taken as given. A curtailment for energy, or beside several awards, may take all of the lower trades, and one before the award's start is not judged.
- After the request of any call, no later miss of an award is a violation, unless tracking finds it or no alarm names it.
- The simulation takes the reserve that can pass a limit from the center's ledger, except in `mixed`, which calls it. An allowance is not judged
  under a limit that has a silent site. `verify` judges allowances only under an order beyond the fleet's power, and does not run `CheckRanks`.
- The recharge of a sale may charge against an order. The first form of D1 did not allow that, and
  `TestOrdersAndSignalsYieldToTheRechargeOfASale` is its counterexample. The check grants the center a margin of 10% on the
  sale, and counts on only half of the sites' power for a recharge.
- The end of a charge order is not judged if the reserve is short or a raise is open at that instant. The scope has no
  target then.
- A site's own statement at the start of its silence is taken as given. A site that dropped its setpoint within the same
  100 ms would pass.
- A center that has lost a site's status may count it at zero, and a region's sale may be settled without what the region
  carries against it. With both allowances removed, no further seed failed among 1,800 of `minute` and 1,600 of `market`.
  They stay until a larger run confirms that.
- A sale's settlement may be off by its scope's whole error, which beside a call was half of the sale in `market` seed 1206.
- A call that is larger than the commitment counts in full toward the refill before a sale.
- A fault, a raise or a drain lets a sale lack any amount if an alarm names it. Only the check of tracking bounds that.

## Product changes

The changes to calls from `2851b93` to `7f3c149`, and the moves of `5c9c9c2` and `47ff95e`, were read against P2, P4, P6 and
the replay of old entries. No fault was found. Every field path of `b11ac84`'s state and requests, 502 in all, still
exists with the same kind and JSON tag.

One wrong answer was known. A report by site read the meters only where a trade starts or stops, so it kept the energy
of an island in between. A list of the islanded sites in each line could exceed the size of a record, and reading every
site in each such interval would refuse a report for one site's long blackout. A line now has one bit for each of 64
groups of sites, and the report reads only those groups in that interval. In a real run of 11 minutes, with one of 6 sites
islanded for 3 minutes of the middle interval, the batteries' rows added up to the order's metered energy.

## Rows by site in a schedule's gap (`f4d733b4`)

Sound for schedules and orders, by a second reader (a model). `TestRowsBySiteAreInProgressBetweenTheSpansOfATrade` fails
with `complete` when the fix is removed, and rows by site now use the same condition as the trade's row. It missed awards,
whose spans end at the present. [That is fixed too](bugs/settlement/award-row-complete-in-a-gap.md).

## A restarted voter, entry by entry

A throwaway wrapper of `State.Apply` cloned the state before each entry with a request and before a sample of the others, applied the entry to both, and compared their hashes and
effects, and the hash of a further clone. It found no difference in 500 tests of `round`, 44 of the API, and 30 seeds each of `limits` and `groups`. It was not kept, because it made those tests many times slower.
