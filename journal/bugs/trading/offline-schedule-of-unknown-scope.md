# An offline schedule of an unknown scope was refused as a conflict

Found by a code review (a model). The state machine named a schedule of the first region.

It dropped the refusal of the lookup, and used the scope 0. It now refuses the scope. Shown by
`TestOfflineScheduleOfAnUnknownScopeIsNotFound`.

Cost: none.
