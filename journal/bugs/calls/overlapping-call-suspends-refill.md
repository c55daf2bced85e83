# A long call suspends another call's refill (partly open)

ID: core9-3

A model tester overlapped a call with one of 1 kW for a day. The first call's refill got no deadline and no alarm.

**Cause.** `updateRefill` restores the commitment and sets a deadline only when no call is active.

**Fix.** A call whose deadline arrives during other calls becomes an overdue part of the refill. It raises `refill_overdue`,
and overrides orders as soon as the calls end.

A call that ended before that deadline still moved it (fixes10c-4), by 40 s for a 40 s overlap on real processes. The end of
the last call now gives each overlapped call its own part, with its own time for overriding orders
(`TestRefillOfAnOverlappedCallOverridesOrdersByItsOwnDeadline`, cluster version 5).

**Still open.** The commitment does not return during the other call. Without free charge that is impossible: a call needs
the fleet to export, and a refill needs it to import.

**Failed attempt.** Returning the overdue part at its deadline turned 298 kWh of contingency into commitment. When a region's
batteries then failed, the running call of 100 kWh lacked 53 kWh, and without the change nothing. The known issue's test still failed.

**Test.** `TestOverlappingCallDoesNotMoveARefillDeadline` and `TestKnownIssueLongCallSuspendsTheRefillOfAnother`.

**Cost.** One field of a call, from cluster version 4.
