# Consecutive OpenADR calls overlapped after a clock step forward

- **Found by:** a model tester, as a lead.
- **Cause:** The step moved the running call over the start of the next one. Only the leader's next reconciliation after
  that start ended it, so both ran for up to 250 ms, or for as long as there was no leader.
- **Fix:** The moved call is replaced at once by one that ends at the next start.
- **Test:** `TestConsecutiveCallsDoNotOverlapAfterAStepForward` saw 6 kW instead of 2 kW without the fix. On real
  processes with a leader, the overlap was 9 ms before, and none after.
- **Limit, by reading:** If the step itself lands in the next interval, both calls are active until the next
  reconciliation, at most 250 ms later.
- **Cost:** The interval is two calls in the report.
