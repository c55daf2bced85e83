# An alarm message that held for under 5 s was missing from the history

ID: a-m-33

It was the known rest of a-m 33, shown by an expected-to-fail test: a call's shortfall peaked for 2 s.

**Cause.** The leader saved only the message that held when 5 s had passed since the last.

**Fix.** It queues each second's message with its time, and saves the queue every 5 s. The history still keeps 20 later
messages of an alarm, and a leader that fails loses its queue.

**Test.** `TestBriefMessageIsInTheAlarmHistory`.

**Cost.** An entry holds up to five messages of an alarm in place of one.
