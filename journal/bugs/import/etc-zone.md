# Etc/GMT+5 was read as UTC+5

ID: clients3-10

A model tester of the connectors found that such a schedule was sold ten hours early, and that `Times are local, not
UTC` was applied as a zone.

**Cause.** The fix of inputs-12 found an offset inside the name, whose sign is inverted, and in any title about times.

**Fix.** `Etc/` names are zones that must match the flag. A title needs a word for a zone or a full offset, and no
negation.

**Test.** `TestScheduleWithAnUnreadMeaningIsRefused` failed without the fix. The tester's script passes.

**Cost.** It cost nothing measurable.
