# A cancelled event started a call

ID: inputs-1

A model tester of the OpenADR client found that a cancellation with the start `0001-01-01` and `PT0S` started a call a
day early, if one interval had its own duration.

**Cause.** Year 1 was read as "now", and the zero reached only the intervals without a duration.

**Fix.** A zero duration in the event's period empties every interval.

**Considered and dropped.** Cancelling at every zero. It is the schema's default, so a server that fills in defaults
would cancel each event whose intervals all have durations. With a real start, those still prevail.

**Test.** `TestCancellationCoversIntervalsWithTheirOwnDuration`. It failed without the fix.

**Cost.** It cost nothing measurable.
