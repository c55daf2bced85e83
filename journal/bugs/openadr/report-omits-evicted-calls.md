# A completed call's report was lost

ID: connect-7

A model tester of the OpenADR client found that revisions of an event's later intervals pushed its completed calls out
of the call log before the report.

**Cause.** The log kept 1,000 calls, including cancelled ones.

**Fix.** Cancelled calls no longer displace those that ran, and the log keeps the calls of an event that awaits its
report.

**Test.** `TestCallLogKeepsCallsThatAreUnreportedOrEndedByAnOperator`. It failed without the fix.

**Cost.** The call log can exceed 1,000 calls while a report is outstanding.
