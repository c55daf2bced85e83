# A backtest shifted a local load against the prices

ID: inputs-10

A model tester of the file imports found that a load in local time without `--time-zone` gave a saving of 388 in place
of 3,884.

**Cause.** The reader took any zone that fitted, which is enough for a bill, and the backtest joined load and prices by
instant.

**Fix.** The file says that its zone is unknown, and a backtest with prices then asks for `--time-zone`.

**Test.** `TestBacktest` failed without the fix. The tester's script and its control pass.

**Cost.** Such a backtest needs one more flag.
