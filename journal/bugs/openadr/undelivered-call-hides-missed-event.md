# A call that delivered nothing hid a missed OpenADR event

ID: fixes16-1

- **Found by:** A model tester, on real processes. It was a regression of a4a52c58.
- **Symptom:** An event began and ended while all voters were down. It got 0 Wh and raised no alarm, because a call of a
  lower priority had been placed for the same time.
- **Cause:** `isCoveredByOtherCalls` took a call's planned start for the start of its delivery, and ignored priorities.
- **Fix:** a4a52c58 is reverted. A saved call does not say when it delivered, or which priority its deleted event had.
- **Test:** `TestEventThatEndsInAnOutageIsReportedAsMissedBesideAnotherCall` failed without the fix. The tester's script
  passes with it.
- **Cost:** The [false alarm after a deletion](outranked-call-reported-as-missed.md) is back for every power.
