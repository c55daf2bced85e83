# A change was dropped as a repetition of a superseded one

ID: console-13

- **Found by:** a model tester, in Chromium on the demo.
- **Symptom:** After a lost response and an opposite change, the first change could not be made again.
- **Cause:** The tab repeated the key of any equal request with an unknown outcome.
- **Fix:** The dialog first reads that key's state. If the change was saved and is no longer in effect, it says so and
  uses a new key.
- **Test:** `TestChangeIsMadeAgainAfterItsLostOutcomeWasSuperseded`, `TestSiteLeavesServiceAgainAfterALostOutcome`.
- **Rejected or left:** Forgetting the key at the tab's next change would miss other operators' changes, and could place
  a call twice. If the state cannot be read, the request is still repeated, and the dialog then shows Superseded.
- **Cost:** One read before such a confirmation.
