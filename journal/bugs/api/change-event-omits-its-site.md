# A change event named no site, stop or limit

- **Found by** an independent tester (a model).
- **Symptom:** A reader could not tell what a retirement, a revocation, a stop or a limit concerned.
- **Cause:** Only `Result.Sites` was copied, which these operations leave empty.
- **Fix:** The event has `stop_id` and `limit`, and takes the sites from `Result.Writes`.
- **Test:** `TestSavedChangeNamesItsSiteStopOrLimit`.
- **Cost:** None. The saved state is unchanged.
