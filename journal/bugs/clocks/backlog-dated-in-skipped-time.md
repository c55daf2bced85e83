# A step forward dropped a cut-off site's energy from an order

ID: fixes7b-1

- **Found by:** a model tester.
- **Symptom:** An order of 1,616 Wh was settled with 769 Wh, estimated within 100 Wh.
- **Cause:** A backlog was dated by its age at the upload, so readings from before the step lay in the skipped time.
  Since [an earlier fix](step-forward-requests-skipped-time.md), no order runs there.
- **Fix:** From cluster version 4 the state saves the newest step forward, and nodes date earlier readings without it.
- **Rejected:** A span without a request in the skipped time would displace schedules after a step back into that time.
- **Test:** `TestInstantBeforeAStepForwardIsDatedWithoutIt`.
- **Cost:** Two fields in the state and in the gateway feed.
- **Fixed later:** [A backlog from before a step back, or two steps](backlog-across-clock-steps.md).
