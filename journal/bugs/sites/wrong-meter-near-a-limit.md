# A wrong meter slightly beyond a limit ran the battery away

ID: n-z-16

- **Found by:** a model developer, in an earlier test that the journal recorded as a limit.
- **Symptom:** A meter that varied, ignored the battery and read 10 kW beyond a limit drove 150 of 250 kW without a
  fault. A stuck meter let a site export 60 kW for 20 s.
- **Cause:** Steps under 5% of rated power were never judged. A stuck meter gives the readings of a constant load.
- **Fix:** The trial of [the load ramp](load-ramp-fails-exact-meter.md) starts after 15% of rated power that
  the meter has not shown, however small the steps.
- **Test:** `TestWrongMeterSlightlyBeyondALimitIsLost`.
- **Rejected or left:** The stuck meter stays open: `TestKnownIssueStuckMeterPassesALimitUntilItIsFound`. A correct
  meter may repeat a value for `max_delay_ms`, and may need as long again to show a probe. Probing all the time would
  halve the delay, but would move the power of every healthy site (reasoned only).
- **Cost:** That of the trial.
