# A completed event ran again

ID: inputs-2

A model tester of the OpenADR client found that an event that starts on receipt ran twice if one poll omitted it after
its end.

**Cause.** An ended event was forgotten without a confirmation by ID, and then received as new.

**Fix.** Such an event is confirmed by ID, and forgotten only when it is deleted or has been unlisted for a day.

**Considered and dropped.** Confirming for ever, which grows without bound on a server that hides ended events. Using
`createdDateTime` as the start, which depends on the server's clock.

**Test.** `TestEndedEventThatOnePollOmitsDoesNotRunAgain`. It failed without the fix.

**Cost.** One request at each poll for each such event, for a day.
