# A known start above the demand limits is not met without the center (open)

ID: core17-2

**Found.** A model tester scheduled -600 kW at sites whose loads equalled their demand limits, and stopped the voters 3 s
before the start. The sites stayed at 0 kW until a leader returned.

**Cause.** An envelope holds or suspends the limit for its whole timetable. `savePlan` suspends it only once the present
setpoint exceeds it, so the site limits the later step.

**Failed attempt.** Suspending the limit as soon as any step under a target exceeds it meets the start. But the site then does
not hold its limit for up to 30 s before that start. When its load rose during a cut, it imported 1,400 kW against a limit
of 200 kW, with no order in effect. No setpoint can prevent that, because the center does not know the load.
`TestCutOffSiteHoldsItsDemandLimitUntilTheStartOfAnOrder` fails with that change.

**What a fix needs.** The envelope must say for which steps the limit is suspended. That changes the saved plan, the wire
format and the controller, and was not tried.

**Test.** `TestKnownIssueCutOffSiteKeepsItsDemandLimitAtTheStartOfAnOrder`.
