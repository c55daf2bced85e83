# A modification after a clock step restarted a call that an operator had ended

ID: fixes10a-3

- **Found by:** a model tester, on real processes. It was a regression of [this fix](event-across-clock-step.md).
- **Symptom:** After a step of 15 minutes and a change of power, an event from "now" ran again at 300 kW.
- **Cause:** The step moved the event but not its ended call, so they no longer overlapped.
- **Fix:** A call's reference holds its end without steps, which gives the call's offset from its event. The overlap
  allows for that offset, and all versions of an event share one sum of steps.
- **Test:** `TestEndedCallStaysEndedAfterAClockStepAndAModification` and `TestEndedCallBlocksNoLaterIntervalAfterAStepBack`
  failed without the fix.
- **Rejected or left:** Moving the ended call would separate it from its readings.
- **Cost:** None.
