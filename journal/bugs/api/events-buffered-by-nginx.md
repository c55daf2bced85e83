# nginx delayed events by 27 s

- **Found by** an independent tester (a model).
- **Symptom:** With its default settings, not even the status line arrived earlier.
- **Cause:** nginx buffers responses.
- **Fix:** The stream has the header `X-Accel-Buffering: no`.
- **Test:** `TestStreamDisablesTheBufferOfAProxy`.
- **Cost:** None.
