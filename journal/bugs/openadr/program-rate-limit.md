# A rate limit hid the program's units

ID: clients6

A model tester read that status 408 or 429 for the program was ignored.

**Cause.** Every status below 500 meant that the server does not show programs.

**Fix.** Those two fail the poll, as a 500 does. [A later fix](unread-program-default-units.md) withholds
an event whose units are unknown meanwhile.

**Test.** `TestTransientErrorOfANeededProgramFailsThePoll` failed without the fix.

**Cost.** None.
