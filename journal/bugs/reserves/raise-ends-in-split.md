# The early end of a temporary raise was accepted in a split, and queued

ID: core17-6

- **Found by:** a model tester.
- **Symptom:** `DELETE /v1/reserve-raises/1` returned `saved` in a split, and the floors fell once that had ended.
- **Cause:** The request was treated like the raise's timer, whose lowering is retried.
- **Fix:** The leader runs the contact check of a lowering before it proposes the request. In a split it discards the
  request, and the API answers 409 `split`. A repetition of a saved request skips the check.
- **Rejected:** A refusal in the log. `classifyChange` would change the replay of stored entries, and a refusal by the
  entry's evidence would make a voter of an earlier build of cluster version 5 diverge.
- **Test:** `TestEndOfARaiseIsRefusedInASplit`. The tester's case fails before and passes after on real processes.
- **Cost:** The request waits for one contact check. Its refusal is not `final`, because no entry records it. In
  the first seconds of a cut, the command line therefore shows the reason with an unknown outcome, and each of its
  attempts has an audit record. A raise cannot be ended in a split even if it has raised no floor yet.
