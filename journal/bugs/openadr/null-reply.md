# A reply of `null` ended a call and restarted its event

ID: connect-10

A model tester of the OpenADR client found that a failing server that answered 200 with `null` ended a running call,
which later started anew.

**Cause.** Any JSON was saved as a modification.

**Fix.** A list must be an array, and an event must have the requested ID. Anything else fails the poll.

**Test.** `TestResponseThatIsNotTheEventEndsNoCall`. It failed without the fix.

**Cost.** It cost nothing measurable.
