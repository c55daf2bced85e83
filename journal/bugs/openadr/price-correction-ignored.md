# The correction of a past price was ignored

ID: inputs-7

A model tester of the OpenADR client found that a past hour kept its price if the correction equalled the present
hour's.

**Cause.** Equal neighbours were merged into a segment that had not ended.

**Fix.** The parser keeps the end of each value, and corrections reach up to the last one that has passed.

**Considered and dropped.** Not merging prices. Equal one-minute values would then fail the alignment to five minutes.

**Test.** `TestPastPriceIsCorrectedToThePresentOne`. It failed without the fix.

**Cost.** It cost nothing measurable.
