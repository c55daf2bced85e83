# Status 404 for an empty page hid deletions

ID: fixes4-9

A model tester of the fixes found that such a server kept a deleted event's call running.

**Cause.** Since connect-11, only an empty page ends a list.

**Fix.** Status 404 for a later page ends it too.

**Test.** `TestMissingPageBeyondTheEndEndsTheList` failed without the fix.

**Cost.** It cost nothing measurable.
