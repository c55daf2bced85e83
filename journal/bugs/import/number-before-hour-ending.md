# "Hour ending" after a number was ignored

ID: fixes7a-1

A model tester of the fixes found that `January 2027 Hour Ending` was sold an hour late, because the fix of clients6-5
took "2027 hour" for a length.

**Fix.** Lengths are removed only after the mention of an end.

**Test.** New rows in `schedule_columns_test.go` failed without the fix.

**Cost.** None.
