# The fix for limits sold another column

ID: clients3-5

A model tester of the connectors found that `Cleared kW (15 min),Bid kW` sold the bid. The release refused that file.

**Cause.** The fix of inputs-15 and 16 dropped any column with a word such as `min`, `capacity` or `price`, and sold
what remained.

**Fix.** A column that also names a sale stays a candidate. A limit or price with a unit of power yields only to a
column that names a sale or nothing but its unit. A note names the chosen column.

**Test.** `TestScheduleWithAnUnreadMeaningIsRefused` failed without the fix. The tester's script passes.

**Cost.** It cost nothing measurable.
