# The extension of a reported event was not reported

ID: inputs-5

A model tester of the OpenADR client found that an interval that was appended after the report ran, showed as reported,
and never reached the server.

**Cause.** Any stored report of the event counted as the present one.

**Fix.** The client compares intervals by their start, and sends those that the server lacks in a further report.

**Considered and dropped.** Replacing the report with PUT, which needs every earlier call to be still in the call log.

**Test.** `TestExtensionOfAReportedEventIsReportedOnce`. It failed without the fix.

**Cost.** It cost nothing measurable.
