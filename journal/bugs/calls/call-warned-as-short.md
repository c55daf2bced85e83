# A call that followed an ended one was warned of a shortfall (core3-9)

**Found.** A model tester ended a call and placed it again at once. The answer said 883 of 900 kWh short, and the call
was delivered.

**Cause.** The returned shares were granted and not yet confirmed, so they counted neither as callable nor as free.

**Fix.** Until a call's first release, the forecast counts such shares if the site's charge covers them.

**Test.** `TestForecastCountsTheSharesThatAnEndedCallHasJustReturned`.

**Cost.** None.
