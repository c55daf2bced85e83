# An acknowledged `limit_exceeded` hid another limit

- **Found:** By an independent tester (a model), on real processes. A limit in another region was exceeded by 160 kW,
  and the alarm stayed acknowledged.
- **Cause:** The alarm had no scope.
- **Fix:** The limits are the subjects of `limit_exceeded` and `limit_pending`.
- **Test:** `TestAcknowledgementHidesNoFurtherLimitOrTarget`.
- **Cost:** None.
