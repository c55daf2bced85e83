# A reconnection lifted a utility's limit

An independent tester (a model) ran `openadr disable` and `openadr set` while the server answered 503. The first failed poll removed the limit.

**Cause.** Disabling marks all events as deleted, and the limits were derived from them although no list had succeeded.

**Fix.** A failed list puts both directions in doubt, as [an invalid payload](invalid-payload-lifts-limit.md) does.

**Test.** `TestReconnectionLiftsNoLimitBeforeACompleteList` failed without the fix.
