# With a dead controller, `standby_call_missed` returned for days

ID: ops3-9

- **Found:** A model tester let a call end short while one controller was dead.
- **Cause:** The alarm's hour counted from the newest metering, and a call that lacks readings is metered again for 7
  days.
- **Fix:** From cluster version 4 it counts from the first metering, or from the newest one that lowered the energy.
- **Tests:** `TestRepeatedMeteringDoesNotRenewAMissedCallFromVersion4`.
- **Cost:** A new field of the call.
