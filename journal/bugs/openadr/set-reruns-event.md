# Saving another `url` ran a completed event again

ID: connect-9

A model tester of the OpenADR client found that a trailing slash in `url` repeated a call.

**Cause.** The state dropped all events, and with them the time of receipt.

**Fix.** A new URL keeps the events until the server denies them. After `disable` or another program they stay as
deleted events until the next poll.

**Test.** `TestSavingTheSettingsAgainRepeatsNoCall`. It failed without the fix.

**Cost.** It cost nothing measurable.
