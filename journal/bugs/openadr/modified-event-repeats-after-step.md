# A modification after a clock step ran an interval again

ID: fixes10a-11

- **Found by:** a model tester, on real processes.
- **Symptom:** 8,580 Wh instead of at most 6,000, after a step of -45 s and a lower power.
- **Cause:** A moved call was matched by its whole reference, which includes the power and the end.
- **Fix:** The running interval takes the call's offset, so a successor gets the remaining duration. An interval that
  has already run until its modified end places no call. The test also showed that a fixed start equal to the
  millisecond of receipt counted as "now"; the text of the start now decides.
- **Test:** `TestModifiedCallKeepsItsRemainingDurationAfterAClockStep` and
  `TestShortenedIntervalDoesNotRunAgainAfterAStepBack` failed without the fix.
- **Rejected or left:** An interval with a modified start runs at its new times, as it does without a step.
- **Cost:** None.
