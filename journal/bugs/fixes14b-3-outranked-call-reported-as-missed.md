# An outranked OpenADR call was reported as missed

- **Found by:** A model tester, on real processes.
- **Symptom:** Of two calls for the same time, the one with the lower priority raised `openadr_event_refused` at its end.
- **Cause:** `findMissedCall` ignored priorities.
- **Fix:** An event has no missed call if other saved events prevail whenever it requests power.
- **Test:** `TestOutrankedCallIsNotReportedAsMissed` failed without the fix. The tester's script passes with it.
- **Cost:** One more resolution of the overlaps in each poll.
