# A conforming OpenADR server's ended events were never seen

ID: clients12-1

- **Found by:** a model tester, on real processes.
- **Symptom:** The price of an interval that had just ended was lost, and a call that was missed in an outage had no alarm.
- **Cause:** Every list had `active=true`. The project's test server ignores that filter.
- **Fix:** A second list, without the filter, supplies the events with a fixed start that ended within a day. It advances by
  one page at the end of each poll, and such events stay saved for that day.
- **A regression on the way:** The first version read the whole history in each poll. A model tester showed that this used up a
  server's rate limit, so that a deletion was never confirmed and the call ran.
  `TestScanRequestsOnePageLastInAPollAndResumesAfterARateLimit` guards against it. It also kept its result across a loss
  of leadership, and then saved an outdated price. A node that does not poll now discards its connection.
- **Considered and dropped:** Omitting the filter. A month of 5-minute prices would put 170 pages before every call.
- **Tests:** `TestPriceOfAnEndedEventIsSavedAndCorrected` and `TestCallThatEndedBeforeAnyPollHasAnAlarm` failed without
  the fix. `TestSlowHistoryDelaysNoCall` and `TestInactiveEventThatStartsOnReceiptDoesNotRun` guard it. The tester's script
  failed before and passed after.
- **Cost:** One more request in each poll. An ended event arrives up to one pass over the history late, and is missed if
  a pass takes over a day. The alarm for an ended event lasts for a day, unless [the utility deletes it](deleted-event-keeps-alarm.md).
