# Timetables without the center, and the range of unmeasured power

Figures are from the deterministic simulation, unless they name real processes.

## Timetables

| Problem | Fix | What else was tried |
| --- | --- | --- |
| A restarted controller got its predecessor's stated power. | The renewal for a new boot also saves a zero setpoint. | Two earlier attempts used a separate dispatch entry. |
| An envelope held or suspended the demand limit for its whole timetable. | The plan saves up to four toggle times. A lapse returns to the earlier limit too. | A flag for each step was not built: steps of equal power merge, and each renewal moves them. |
| A later interval had the range of the present charge. | `chargeProjection` extends the range of an empty or full battery by its earlier steps, within its equipment and export limit. | An earlier attempt without the export limit gave 327 of 600 kW. |
| Timetables offset a stated change only 1 s ahead. | They do so for a whole lease, and remove those steps when the statement is withdrawn. | The longer horizon alone missed for 0.2 to 0.3 s after each outage of 12 s, because corrections added opposite steps at other sites. With the removal it is 0.0 s. |
| The offset of a recharge's end followed its floor by one commit. | The round is planned with the proposed floor, and proposed together with it. | See below. |

**Controllers of a6bdb883** skip the toggles. A silent one is counted at its own statement. I saw no need for a capability flag, which the review below added.
`limitLaterSteps` stays, because such a controller would otherwise charge beyond its limit after an order.

**The end of a recharge.** With voters 15 ms apart, the worst of 16 sales had 1.8% too much, and now has 0.6%. At 40 ms
it is 4.4% and 2.8%; the rest is the different delay of the two sites' nodes. A single step that was timed 350 ms ahead
failed at 1.2% even with voters 0.2 ms apart. The first version of the fix gained nothing, because the next round
reverted the offset before the floor was applied.

**A regression of mine.** A site without a current step continues its saved plan, which kept its past toggles and so inverted
each later override. `minute` seeds 23 and 172 showed it.

**A test that passed by luck.** `TestCutOffSiteHoldsItsDemandLimitUntilTheStartOfAnOrder` dated its order in true time, but
the calendar was over 2 s ahead. It sampled after the start, where the old bug held the limit.

## Ranges

The old range spanned zero to the statement. It omitted every unacknowledged envelope, a recharge to an unacknowledged
floor, and the lease that a lost statement leaves open. `FindUnconfirmedPower` is now the one place that decides whether
a site's power is measured, and otherwise bounds it.

The restatement overwrites the doubtful setpoints in the log, and the API reads from a replica without the leader's memory.
So the leader saves their range as a `Doubt`, once in each silence. A history of each site in every replica was rejected for
its cost on the path of an order. A range of rated power would be true, but would hide each missed order.

A controller that restarts in a cut charges at 0.5% of its rating without any statement. Including that would keep each range
open forever, so it is a stated tolerance. A doubt's range covers all its later steps at once, which is wider than necessary.

An unreachable inverter's status now states the timeout of its last accepted command. A recharge that no sample has shown is
in the range, but dispatch still does not offset it.

## Independent review

### Failing seeds

Twelve of the `minute` seeds 50,000 to 53,999 failed at 2ae653a2, and the horizon of a lease was the suspect. With a horizon of 1 s, 4 of
them fail, and none of the twelve. That proves little: the range was chosen for its high count, and any silent site makes the two runs diverge.
The next 10,000 seeds had 9 failures with the long horizon. None of four traced failures came from a distant step, so the horizon stays.

| Seed | Cause | Result |
| --- | --- | --- |
| 50898 | The horizon was too short. The stated end of a *responsive* site's recharge was still offset only 1 s ahead, so the offset outlasted the recharge in an outage. | Fixed: one step a lease ahead, which the ramp replaces. `TestRechargeThatEndsInALaterOutageIsOffset` |
| 50835 | A region carried a fleet sale beside its own charge order, and fell silent. Dispatch took that order for unreachable, and other sites added its 4.2 MW. | Fixed, and the seed passes with this change alone. `TestSilentRegionThatCarriesASaleKeepsItsChargeOrder` |
| 51419 | An uplink cut fell between two sites' acknowledgements of one slice, so their statements differ from the target by 8.7 MW. | Open. It is the limit "a cut within a round trip of a step", but the check misses a step that is timed after the cut. |
| 51993 | Messages between voters took up to 20 s, so a site stayed at its restated charge, and had no new setpoint until 65 s. | Open. The check expects one 4 s earlier. |

The rule of 50835 covers charge orders only. A discharge order that is netted with a purchase would spend sold energy, and still lapses.

With all fixes, 6 of the seeds 80,000 to 83,999 fail, so **the goal of 1 in 3,000 is not reached**. Four of them fail alike without these fixes.
By kind (model-labelled): two calls run on (80319, 83444), two orders yield by more than the check explains (80059, 80627), a site returns amid elections (82779), and
sites behind a lagging gateway are counted at envelopes that they lack (82875).

### Real processes

One run each. An order of 300 kW runs beside a recharge of 1 MW, which ends while all voters are down. The fleet was off target for 9.3 s
with a6bdb883, 8.9 s before the fix, and 0.1 s with it.

A charge order of 5 s exceeds the demand limits of 20 sites, and all nodes are killed 3 s before its start:

| Programs | Time off target |
| --- | --- |
| This release, also after a rolling upgrade under another order and a cut | Under 0.1 s |
| a6bdb883; or only its controllers; or only its gateway; or one of its voters | 5 s. Every site kept its lease. |
| 8 of 20 controllers of a6bdb883, and an order that the others could meet | 5 s, with a quarter of the power missing. With `Status.TogglesDemandLimit`: 0.01 s. |

So a capability flag is needed: dispatch gave old controllers power that new ones had to spare. An old gateway drops both the toggles and the flag.
In that mixed fleet an earlier order, with the center up, left its tolerance for 10 ms, 2.1 s after its start. I did not trace that.
The history check called each of these misses infeasible, because it held every silent site to its demand limit. It no longer does, so such a miss is a violation.
What remains is a load that rises in the silence, which no timetable can foresee. That rise bounds the error at a site that holds its limit, and only while the sites in
contact cannot make up for it. Adding it to the error of every silent site was tried first, and would have passed a history that failed before.

### Cost of the horizon

Two benchmarks at a tenth of their size (400 sites, 90 s), run alternately on three cores of a loaded machine. Other small runs shared those cores in the first two
pairs. A star marks a run with the fixes above. No run had a violation or an excused interval.

| Benchmark | Version | Settling p99, ms | Longest time off target, s | Cores of the center |
| --- | --- | --- | --- | --- |
| `reference-link` | a6bdb883 | 341, 354, 231 | 0.36, 0.36, 0.31 | 0.40, 0.38, 0.28 |
| | This release | 342, 231\*, 318\* | 0.34, 0.31\*, 0.32\* | 0.37, 0.32\*, 0.43\* |
| `three-failures-link` | a6bdb883 | 917, 713, 709 | 0.61, 0.81, 0.91 | 0.56, 0.54, 0.46 |
| | This release | 740, 709, 714\* | 0.62, 0.61, 0.61\* | 0.58, 0.55, 0.42\* |

The differences are within the spread of either version. Larger fleets, and thousands of recharges that end within one lease, were not measured.

### A bound that had been widened

`TestStepsMoveASaleByAtMostTheirSizeForHalfARoundTrip` held two steps to the bound of one, failed after this family, and had its bound doubled.
The error of the sale's energy in 200 seeds:

| Part | Before | After |
| --- | --- | --- |
| The end of the recharge | mean +0.83%, RMS 1.29% | mean -0.15%, RMS 0.98% |
| The whole sale | mean -0.22%, RMS 1.49%, 1 seed over the bound | mean -1.14%, RMS 1.89%, 8 seeds over it |

The late offset used to cancel the loss at the sale's start, where a late step costs energy and an early one adds none. So the sum is worse in this script,
although the step that changed is more exact. The test now holds each of the two parts to the original bound, with the original check of tightness.

`TestRangeCoversAStepWithinARoundTripOfACut` now also covers an isolated node and an election, which had only time bounds. Both fail without the range's allowance for an unseen report.

## The end of an extended lease

The `isolation` case of that test failed for 55 of 600 seeds. In 12 the range excluded the true power, and in 43 it was wider than the test allowed.

| Cause | Effect | Fix |
| --- | --- | --- |
| The range allowed 0.1 s for the time of a stated change. Two clocks drift by up to 0.24 s in an extended lease. | The range closed before the lease ended, by up to 0.13 s in five traced seeds. After a plain cut, the 2 s for an unseen report hide that. | `boundStatementTimeError` adds the drift since the statement, and half a round trip for the clock's offset. |
| The range sampled the statement at three instants. | It missed a step in the last 2 s of the stated lease. | `boundStatedPower` visits every change. |
| A statement ends with its lease, so it omits the timetable's steps in an extension. | A site charged at 72 kW while its range was 0 to 72 kW of discharge. | The leader saves those steps as a `Doubt`. |
| The test collected the saved setpoints every 10 ms, until 1 s after the fault. | It lacked those of a new leader (40 seeds), and those that the next entry replaced at once (3 seeds). | It collects them every 0.25 ms for 3 s, which ends before any site has a range. |

The second and third were found by reading the code. `TestRangeCoversEachStatedPowerThatASiteMayHoldNow` and
`TestRangeCoversAnOrderThatStartsWithinAnExtendedLease` fail without the fixes. All 600 seeds now pass, and so do 60 each of `cut` and `election`.

A `Doubt` has no start, so such a step widens the range for the whole silence. That needs no change of the log's format.
One combination is untested: a step in the extension that only an older timetable has, while its replacement is unacknowledged.
