# A past price was overwritten

ID: inputs-6

A model tester of the OpenADR client found that a change to a future hour replaced a past price of 900, from a deleted
event, by 50.

**Cause.** Every ended interval of a modified event counted as a correction.

**Fix.** An ended interval corrects a price only if it differs from the event's earlier version, and the event prevails
there.

**Test.** `TestPastPriceOfADeletedEventStays`. It failed without the fix.

**Cost.** It cost nothing measurable.
