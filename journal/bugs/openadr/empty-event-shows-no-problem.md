# An OpenADR event without payloads, or with the duration `PT`, showed no problem

ID: clients12-lead

- **Found by:** a model tester, in one run.
- **Symptom:** Such an event did nothing, and raised no alarm.
- **Cause:** The parser reads `PT` as zero, which cancels an event. Only payloads that exist were checked.
- **Fix:** A duration needs a number. An event with neither a payload nor a report has a problem, unless it is cancelled.
- **Test:** `TestEventWithoutPayloadsOrWithAnEmptyDurationHasAProblem` failed without the fix.
