# A conforming OpenADR server's ended events were never seen

- **Found by:** a model tester, on real processes.
- **Symptom:** The price of an interval that had just ended was lost, and a call that was missed in an outage had no alarm.
- **Cause:** Every list had `active=true`. The project's test server ignores that filter.
- **Fix:** A second list, without the filter, supplies the events with a fixed start that ended within a day. It runs beside
  the polls once it takes over 1 s.
- **Considered and dropped:** Omitting the filter. A month of 5-minute prices would put 170 pages before every call.
- **Tests:** `TestPriceOfAnEndedEventIsSavedAndCorrected` and `TestCallThatEndedBeforeAnyPollHasAnAlarm` failed without
  the fix. `TestSlowHistoryDelaysNoCall` and `TestInactiveEventThatStartsOnReceiptDoesNotRun` guard it. The tester's script
  failed before and passed after.
- **Cost:** The client reads the program's whole history in each poll, or for at most a tenth of the time if that is slow.
  A history of 100,000 events raises `openadr_unreachable`, and blocks no call.
