# Cancelling a replacement removed both voters

ID: members-5

- **Found by** a model tester, without any fault.
- **Cause.** The control log finished in a second, while the status said `joining` until the telemetry store was copied.
  The cancellation then counted as the removal of a voter.
- **Fix.** That of [core-3](cancelled-replacement-diverges.md). The old voter stays during the copy, and a
  cancellation after its removal is refused.
- **Test.** `TestReplacementIsCancelledDuringTelemetryCopy`, `TestCommandsDuringReplacement`. The reproduction passes.
- **Cost.** See core-3.
