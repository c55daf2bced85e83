# A call that an operator ended started again

ID: inputs-3

A model tester of the OpenADR client found that an operator's `end` was undone by another event that overlapped the
call's last minutes.

**Cause.** The decision was remembered by the call's reference, which contains its end.

**Fix.** An event places no call that overlaps one of its calls that an operator ended.

**Test.** `TestCallThatAnOperatorEndedStaysEndedBesideAnotherEvent`. It failed without the fix.

**Cost.** A modified power no longer restarts such a call. The alarm stays.
