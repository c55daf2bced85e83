# A rate limit hid the program's units

A model tester read that status 408 or 429 for the program was ignored.

**Cause.** Every status below 500 meant that the server does not show programs.

**Fix.** Those two fail the poll, as a 500 does. The event still runs meanwhile, with the last known units or the
default, because withholding a utility's call seemed worse.

**Test.** `TestTransientErrorOfANeededProgramFailsThePoll` failed without the fix.

**Cost.** None.
