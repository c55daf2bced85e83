# An outranked OpenADR call was reported as missed

ID: fixes14b-3

- **Found by:** A model tester, on real processes.
- **Symptom:** Of two calls for the same time, the one with the lower priority raised `openadr_event_refused` at its end.
- **Cause:** `findMissedCall` ignored priorities.
- **Fix:** An event has no missed call if other saved events prevail whenever it requests power.
- **Test:** `TestOutrankedCallIsNotReportedAsMissed` failed without the fix. The tester's script passes with it.
- **Cost:** One more resolution of the overlaps in each poll.
- **Remainder, open:** A model tester found that the alarm returns when the utility deletes the prevailing event.
  `TestKnownIssueCancellationMakesAnOutrankedCallMissed` shows that.
- **Failed attempt:** a4a52c58 counted an interval as served if another event's call spanned it with at least its power. That
  [hid a missed event](undelivered-call-hides-missed-event.md), and was reverted. A fix must store that the
  event was outranked.
