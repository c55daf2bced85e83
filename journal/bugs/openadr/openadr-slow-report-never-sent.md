# A slow lookup kept a report from being sent

- **Found:** By an independent tester (a model), on real processes. With `poll_seconds` of 65 and a lookup of 3 s, no
  report was sent and no alarm rose. No release has this.
- **Cause:** Each poll dropped the answer to the previous lookup as outdated.
- **Fix:** An answer that arrives after its poll makes the next poll due at once.
- **Test:** `TestSlowReportDoesNotWaitForTheNextPollInterval`.
- **Cost:** Up to two further polls for each slow report.
