# An outranked OpenADR call was reported as missed

- **Found by:** A model tester, on real processes.
- **Symptom:** Of two calls for the same time, the one with the lower priority raised `openadr_event_refused` at its end.
- **Cause:** `findMissedCall` ignored priorities.
- **Fix:** An event has no missed call if other saved events prevail whenever it requests power.
- **Test:** `TestOutrankedCallIsNotReportedAsMissed` failed without the fix. The tester's script passes with it.
- **Cost:** One more resolution of the overlaps in each poll.
- **Remainder:** A model tester found that the alarm returned when the utility deleted the prevailing event. An interval now
  also counts as served if one call of another event ran throughout it with at least its power.
  `TestOutrankedCallIsNotReportedAsMissedAfterACancellation` failed without that. The false alarm remains if the deleted
  event had a lower power, or no single call spans the interval.
  `TestKnownIssueCancellingALowerPowerMakesAnOutrankedCallMissed` shows that. A fix must store that the event was outranked,
  and has not been tried.
