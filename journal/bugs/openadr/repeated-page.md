# A server that ignores `skip` filled the leader's memory

ID: connect-12

A model tester of the OpenADR client found that the leader took 410 MB in 28 s from a server that repeated one page.

**Cause.** Every received object was kept until the end of the list.

**Fix.** A full page without a new ID fails the poll, and the size limit applies as events arrive.

**Test.** `TestListEndsIfTheServerIgnoresSkip`. It failed without the fix.

**Cost.** It cost nothing measurable.
