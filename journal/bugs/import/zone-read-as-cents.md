# A zone named CT made prices cents

ID: clients3-8

A model tester of the connectors found that `Price CT ($/MWh)` was divided by 100.

**Cause.** An abbreviation of cents counted anywhere in the text.

**Fix.** It counts only per kWh, and not beside a whole currency as the numerator.

**Test.** `TestPriceInASubunitIsConvertedOrRefused` failed without the fix. The tester's script passes.

**Cost.** It cost nothing measurable.
