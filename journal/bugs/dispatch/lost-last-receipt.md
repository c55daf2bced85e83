# A cut that loses a site's last Receipt ends its lease 2 s before the leader counts that (open)

- **Found:** By running `TestCutSoonAfterAnElectionCausesNoLastingError` and `TestCutWithinARoundTripOfAStepCausesAnErrorForAtMostALease` with 120 seeds each. One of each was off target for 2.1 to 2.2 s, where the tests allow 2 s.
- **Cause:** Neither the election nor the step. The error comes 20 s later, when the cut sites' leases end. A statement counts on the Receipt of its own report. If the cut loses that, the site stops one report interval early,
  and the next order adds its own settling time.
- **Why it is open:** The leader receives the same messages whether or not that Receipt arrived. It [discounts](../../step-lapses.md#design-1) such Receipts only if a whole region is cut off, because other sites then date the cut.
- **Test:** `TestKnownIssueCutThatLosesTheLastReceiptCausesNoErrorAtTheEndOfTheLease`.
