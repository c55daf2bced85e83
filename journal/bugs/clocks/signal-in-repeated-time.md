# Signal values in repeated time were never settled

ID: ops6-2

- **Found by:** a model tester.
- **Symptom:** A signal of 1,303 Wh across a step back was settled with 301 Wh, as `complete`.
- **Cause:** The history of signals took no value before the end of its newest span.
- **Fix:** From cluster version 4, an accepted step ends the spans, and the next ones form a new
  [pass](step-back-into-stored-interval.md).
- **Test:** `TestSignalIsSettledInRepeatedTime`.
- **Cost:** A counter in each span.
