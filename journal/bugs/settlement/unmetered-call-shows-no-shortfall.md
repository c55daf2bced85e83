# A call that had yet to be metered showed no shortfall and no uncertainty

A model tester of the core saw `shortfall_wh` 0 with 4,892 of 8,333 Wh delivered, just after a call that spanned an
outage of 26 s. The meters later showed 7,819 Wh. An API test reproduced it.

**Cause.** Sites deliver without a leader, so the shortfall leaves out the unobserved time until the meters are read.
`uncertainty_wh` was 0 until then, which presented both figures as exact.

**Fix.** Until its first metering, a closed call states its energy in the unobserved time as `uncertainty_wh`. The
shortfall stays what is known: counting that time as missed would have reported 3,441 Wh for a true 514 Wh.

**Test.** `TestUnmeteredCallStatesTheEnergyOfItsUnobservedTime`. `TestCallIsMeteredWhileSettlementFails` covers the
metering job.

**Cost.** It cost nothing measurable.
