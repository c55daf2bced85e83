# A raise counted on more than a constant limit

**Found.** An independent tester (a model) found it on real processes. Under 0 or 10 kW of charge, a raise that could not be ready had no warning.

**Cause.** `getMaxChargePower` assumed 10% of the rated power under any limit, because a low step is unlikely to last.

**Fix.** That assumption is bounded by the limit's highest value. It needs cluster version 7.

**Tests.** `TestRaiseUnderAConstantLimitIsForecastAtThatLimit`.

**Cost.** Under such a limit a raise lifts its floors earlier.
