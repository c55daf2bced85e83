# An announced call was lost, and an operator blamed

ID: inputs-4

A model tester of the OpenADR client found that a call did not return after its override was deleted, once 100,000 other
changes had been saved.

**Cause.** Who ended a call was read from the idempotency results, which are evicted.

**Fix.** From cluster version 4 a call saves `EndedBy`, and the call log keeps a call that an operator ended until its
due end.

**Test.** `TestOverriddenCallReturnsAfterItsResultIsEvicted`. It failed without the fix.

**Cost.** One field in each call.
