# Timetables without the center, and the range of unmeasured power

All figures are from the deterministic simulation.

## Timetables

| Problem | Fix | What else was tried |
| --- | --- | --- |
| A restarted controller got its predecessor's stated power. | The renewal for a new boot also saves a zero setpoint. | Two earlier attempts used a separate dispatch entry. |
| An envelope held or suspended the demand limit for its whole timetable. | The plan saves up to four toggle times. A lapse returns to the earlier limit too. | A flag for each step was not built: steps of equal power merge, and each renewal moves them. |
| A later interval had the range of the present charge. | `chargeProjection` extends the range of an empty or full battery by its earlier steps, within its equipment and export limit. | An earlier attempt without the export limit gave 327 of 600 kW. |
| Timetables offset a stated change only 1 s ahead. | They do so for a whole lease, and remove those steps when the statement is withdrawn. | The longer horizon alone missed for 0.2 to 0.3 s after each outage of 12 s, because corrections added opposite steps at other sites. With the removal it is 0.0 s. |
| The offset of a recharge's end followed its floor by one commit. | The round is planned with the proposed floor, and proposed together with it. | See below. |

**Controllers of a6bdb883** skip the toggles. No capability flag is needed: a silent site is counted at its own statement.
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
