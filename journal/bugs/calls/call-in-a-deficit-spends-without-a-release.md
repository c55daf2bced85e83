# A call in a deficit lowered the commitment without releasing a share

**Found** by `minute` seed 1655 at 5f075854: "E7: the active commitment falls from 4644796 Wh to 4562906 Wh without a lowering".
The check was right. It is a regression of [the fix for partial releases](call-ends-a-deficit.md), 692030a5.

**Cause.** A lease expired after the call's first release, so the confirmed reserve lacked more than `CallDeficit`. The next
entry lowered the commitment by its shares' lowerings, which the ledger then rejected (E3). The deficit fell on paper, and the
release was late.

**Fix.** An entry that spends `Call.Unspent` may leave the confirmed deficit that it finds. The commitment and the shares fall
by the same amount, so no deficit grows. `CallDeficit` keeps its value. Only cluster version 5 has such entries.

**Rejected.** If the planner released nothing in that state, one expired site would stop the rest of the call.

**Test.** `TestCallInADeficitSpendsOnlyItsReleasesAfterALeaseHasExpired`. It was not run on real processes.
