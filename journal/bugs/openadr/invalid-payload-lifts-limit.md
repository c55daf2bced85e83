# An invalid payload lifted a utility's limit

An independent tester (a model) added an import limit in `KVA` to a running event. Its valid export limit was removed, and the battery went from 40 to 200 kW.

**Cause.** Any error dropped all segments of the event, and the previous version was already marked as deleted.

**Fix.** An error fails only its own action, and a limit keeps its valid values. While a direction is in doubt, its saved steps stay until the event's end,
and valid values can only lower them (`findDoubtEnd`).

**Test.** `TestInvalidModificationLiftsNoLimit` failed without the fix.

**Cost.** Until the invalid event ends or is corrected, another event cannot raise that direction's limit.
