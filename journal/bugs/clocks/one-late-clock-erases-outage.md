# One late clock removes an outage from calendar time (open)

- **Found by:** an independent tester (a model), on real processes. aedc7887 has it too.
- **Symptom:** All three voters restart, one with a clock that is 3 h behind, and the third 4 s after the others. Calendar
  time stays behind by the outage until an operator accepts a `clock_step`, although two clocks are right. A later sale
  gets nothing in its interval, runs 19 s late, and is settled in full. Readings are dated early by the same time.
- **Cause (from the code):** While two clocks disagree, `getCalendarOffset` continues from the newest entry, and
  `AdjustCalendar` keeps that. [The design entry](../../calendar-time.md) admits this for a voter that is down, but R6 and
  the limits do not.
- **Test:** `tests/cases/one-late-clock-erases-outage`, `TestKnownIssueCalendarTimeCountsAnOutageOnceTwoOfThreeClocksAgree`.
