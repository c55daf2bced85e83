# A deleted OpenADR event kept its alarm for a day

ID: fixes14b-2

- **Found by:** A model tester, on real processes. A regression of b083dc7e.
- **Symptom:** `openadr_event_refused` stayed raised after the utility had deleted the ended event.
- **Cause:** An ended event is kept for a day, and was never requested by ID.
- **Fix:** Each poll requests one unlisted event that has a problem, in rotation. Status 404 deletes it.
  Requesting all of them could use up a rate limit.
- **Test:** `TestDeletionOfEndedEventsClearsTheirProblemsAtOneRequestAPoll` failed without the fix. The tester's script passes with it.
- **Cost:** One more request in each poll while such an event exists, for which the poll waits up to a second.
