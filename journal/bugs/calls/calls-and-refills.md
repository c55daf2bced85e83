# Regressions and gaps in the fixes of calls and refills (fixes10c)

A model tester of the fixes found these on real processes.

| Find | Cause | Fix | Test |
| --- | --- | --- | --- |
| 1. A call stopped when an expired site returned with a failed battery (a regression). | The fix of fixes8-5 measured a loss only in the enforced reserve. | A loss must also show in the confirmed reserve. | `TestLossAtASiteThatExpiredBeforeACallDoesNotStopIt` |
| 2. An export limit for several sites took a call's release. | Each site was compared with the same surplus. | The losses of one entry add up. | `TestReleasesOfSeveralSitesCountAgainstOneContingency` |
| 3. A refill was late after an import limit was lowered. | The leader's estimate was compared with one that had the new limit too. | It is compared with the estimate at rated power. | `TestRefillMeetsItsDeadlineUnderALaterImportLimit` |
| 4. A clock step made an overlapped call's refill overdue (a regression). | The deadline came from the call's end, which no step moves. | The call keeps its deadline, which costs one field, and steps move it. | `TestClockStepMovesTheRefillDeadlineOfAnOverlappedCall` |

Three further finds have their own entries: a [draining site](draining-site-takes-a-release.md), an
[overlapped call's deadline](overlapping-call-suspends-refill.md), and an [order that sells a release](order-sells-a-release.md).
