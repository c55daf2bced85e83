# A simulated fleet could not reconnect on a busy machine

- **Found by:** an independent tester (a model), at 250,000 real sites.
- **Symptom:** 25,000 sites had no lease 75 s after a cut. Their machines made 4,000 dials a second, which timed out.
- **Cause:** A process limited its handshakes but not its dials, so attempts expired in its own queue.
- **Fix:** A search starts no attempt while [that queue is long](../../returning-sites.md#the-simulators-own-queue).
- **Test:** `TestSearchStartsNoAttemptBehindTheHandshakesOfItsProcess` and `TestQueueHasABacklogOnlyWhileManyHandshakesWait`.
- **Cost:** A site of a busy process dials up to 0.7 s later.
