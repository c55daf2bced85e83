# A duration in `mins` was read as milliseconds

ID: tools-1

A model tester of the command line found that `orders place --for 30mins` saved an order of 30 ms, and a call of
`1h30mins` one of an hour.

**Cause.** `quantity.ParseDuration` replaced the substring `min` by `m`, which turned `mins` into `ms`.

**Fix.** Units are now matched as whole words. `min` and `mins` mean minutes, and any other word goes to
`time.ParseDuration` unchanged. The other callers of `time.ParseDuration` replace no part of a unit.

**Test.** `TestDurationsNeedAUnitAndOneReading` failed without the fix. It cost nothing.
