# An inverter that answers in 140 ms lost its lease under one order a second

ID: connect-5

- **Found by:** a model tester, on real processes.
- **Symptom:** 0 W for 41 to 49% of the time, and a quarter of the readings in fallback.
- **Cause:** Each envelope ran a step of seven requests, so the input queued up without bound.
- **Fix:** At an inverter a message only asks for a step. The timer runs it, and leaves 20 ms after each step for the
  input, so queued envelopes share one.
- **Test:** `TestQueuedEnvelopesShareOneDeferredStep`.
- **Rerun:** `permitted-latency-stops-inverter` passes.
- **Rejected or left:** Skipping a step if the socket has unread bytes misses those that TLS has buffered.
- **Cost:** An inverter gets a setpoint up to 30 ms later.
