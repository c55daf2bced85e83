# Short pages hid a call

ID: connect-11

A model tester of the OpenADR client found that a server with pages of 20 events hid the 25th.

**Cause.** The list ended at the first page with fewer than 50.

**Fix.** It ends at a page without a new object.

**Test.** `TestShortPagesHideNoCall`. It failed without the fix.

**Cost.** One more request for each list.
