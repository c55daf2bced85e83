# A purchase was sold as a discharge

ID: inputs-14

A model tester of the file imports found that `Buy,0.2` in a column `Action` was sold as 200 kW.

**Cause.** The reader knew five column names, and never looked at cells, titles or the heading of the values.

**Fix.** `checkDirection` refuses a cell, a heading or a title that names a purchase or the opposite sign, and a column
with such a name whose cells vary. It refuses and does not convert, because markets disagree on the sign.

**Wrong guesses.** Any heading with `state` or `type` first counted as a direction, which refused `State of charge` and
`Market type`.

**Test.** `TestScheduleWithAnUnreadMeaningIsRefused` failed without the fix. The tester's script and its control pass.

**Cost.** Such files must be rewritten with signed values.
