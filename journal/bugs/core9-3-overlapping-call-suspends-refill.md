# A long call suspends another call's refill (partly open)

A model tester overlapped a call with one of 1 kW for a day. The first call's refill got no deadline and no alarm.

**Cause.** `updateRefill` restores the commitment and sets a deadline only when no call is active.

**Fix.** A call whose deadline arrives during other calls becomes an overdue part of the refill. It raises `refill_overdue`,
and overrides orders as soon as the calls end.

**Still open.** The commitment does not return during the other call, even from free charge. Returning it would turn the
contingency into commitment, which the running call then cannot release to replace lost energy. That was not tried.

**Test.** `TestOverlappingCallDoesNotMoveARefillDeadline` and `TestKnownIssueLongCallSuspendsTheRefillOfAnother`.

**Cost.** One field of a call, from cluster version 4.
