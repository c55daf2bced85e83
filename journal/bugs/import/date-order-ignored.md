# The date order was ignored for dates with points

ID: inputs-22

A model tester of the file imports found that `--price-date-order mdy` read `07.02.2027` as 7 February.

**Cause.** The convention for points overrode the option.

**Fix.** The convention applies only when the order is inferred.

**Test.** `TestPriceTimesFollowTheOptions` failed without the fix. The tester's script and its control pass.

**Cost.** It cost nothing measurable.
