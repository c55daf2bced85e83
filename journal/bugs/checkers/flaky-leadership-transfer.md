# `TestTransferLeadership` failed now and then

A run of CI found the new leader's match index at 4, not 5.

**Cause.** The test read it once the entry was applied. The leader writes in parallel with its followers, so those two can
commit the entry first.

**Fix.** The test waits for the same index.

**Cost.** None.
