# An event of another program still ran

ID: connect-18

A model tester of the OpenADR client found that an event ran after the utility had moved it to another program.

**Cause.** Only its targets were checked.

**Fix.** Its `programID` is checked too, in lists and by ID.

**Test.** `TestEventThatMovedToAnotherProgramIsCancelled`. It failed without the fix.

**Cost.** It cost nothing measurable.
