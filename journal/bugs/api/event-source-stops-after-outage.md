# An `EventSource` stopped for good after an outage

- **Found by** an independent tester (a model).
- **Symptom:** After 20 s without a majority, the client missed all later changes.
- **Cause:** Its reconnection got 503, and the HTML standard ends the client at any status but 200.
- **Fix:** With `Accept: text/event-stream`, a failure of status 5xx becomes a stream with one comment. It has no empty
  line, which could reset the last ID. Other clients keep the status.
- **Test:** `TestEventSourceGetsAnEmptyStreamDuringAnOutage`.
- **Cost:** A client with that header must wait for `ready` to know that it is connected.
