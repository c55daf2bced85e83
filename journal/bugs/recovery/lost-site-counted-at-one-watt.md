# A site that the recovered data lacked counted at 1 W

Found by a code review (a model). A limit or a stop could be `enforced` while that battery ran.

Its placeholder has 1 W and the first region. It is now marked as lost, and may be in any scope with an unknown power.
Shown by `TestLostSiteKeepsEveryStopAndLimitPendingUntilItIsReleased`.

Cost: stops and limits are `pending` until each placeholder is released. No site loses power for that.
