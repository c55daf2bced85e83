# One late clock removed an outage from calendar time (fixed if the third voter returns within 30 s)

- **Found by:** an independent tester (a model), on real processes. aedc7887 has it too.
- **Symptom:** All three voters restarted, one with a clock that was 3 h behind, and the third 4 s after the others. Calendar
  time stayed behind by the outage until an operator accepted a `clock_step`, although two clocks were right. A later sale
  got nothing in its interval, ran 19 s late, and was settled in full. Readings were dated early by the same time.
- **Cause:** While two clocks disagreed, `getCalendarOffset` continued from the newest entry, and `AdjustCalendar` kept that.
- **Fix:** After a restart of all voters, clocks that disagree by over 5 s start calendar time only once every voter's clock
  is known, or after 30 s. Two options were rejected by reasoning: following the later of two clocks lets one wrong clock end
  every trade, and a later jump would be a step without an operator (R6).
- **Test:** `TestCalendarTimeAwaitsAThirdClockAfterARestartIfTwoDisagree`, `tests/cases/one-late-clock-erases-outage`.
- **Cost:** With a wrong clock and a voter that stays down, such a restart takes 30 s longer.
- **Open:** A voter that returns later still shows only a step
  (`TestKnownIssueCalendarTimeCountsAnOutageOnceTwoOfThreeClocksAgree`).
