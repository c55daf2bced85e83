# The quality of another quantity replaced a load's measured zeros

ID: fixes20b-1

- **Found by:** a model tester.
- **Symptom:** `time,kWh,Quality,kVArh,Quality` with kWh `0,Actual` and kVArh `Missing` was billed 480 kWh for 430.
- **Cause:** 6149bc43 applied every quality column to every value column.
- **Fix:** A zero stays if the quality column after it says `Actual`, unless the file's first quality column precedes its values.
- **Test:** `TestZeroMarkedAsActualIgnoresTheQualityOfAnotherColumn` failed without the fix. The tester's case passes.
- **Left:** With a word other than `Actual`, another quantity's `Missing` still makes the zero a gap.
  `TestKnownIssueQualityOfAnotherColumnVoidsAValidZero` is expected to fail.
