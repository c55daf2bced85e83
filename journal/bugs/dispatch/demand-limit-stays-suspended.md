# A demand limit stayed suspended after the end of an order

ID: core17-1

**Found.** A model tester cut off a region 3 s before the known end of an order for -120 kW, which exceeded one site's demand
limit. That site then charged at 250 kW until its lease ended, and imported 350 kW against a limit of 100 kW. Without the cut
it did so for a round trip.

**Cause.** An envelope suspends the limit for its whole timetable. The step after the order was the plan's setpoint, which
relies on the site to hold that limit.

**Fix.** While a target suspends the limit, `limitLaterSteps` keeps each step without a target within it, at the newest load.
Such a step does not charge. The plan's setpoint returns in the envelope that restores the limit. On real processes the
script's power after the order went from -250 kW to 0 kW.

**Tests.** `TestCutOffSiteReturnsBelowItsDemandLimitAtTheEndOfAnOrder`, `TestStepAfterAnOrderFollowsTheLoadButNotItsNoise`.

**Cost.** The planned charge resumes only with the next envelope. Until then a site can discharge up to 4% of its rated power
more than its limit needs.

**Still open.** The cut-off site does not follow a load that rises after the cut, until its lease ends:
`TestKnownIssueCutOffSiteIgnoresARisingLoadAfterTheEndOfAnOrder`. The center cannot know that load, so this needs a
[limit that changes with the timetable](known-start-above-demand-limit.md). By the code, the lapse of an unconfirmed
order also returns to the plan's setpoint while the limit is suspended. That was not reproduced.
