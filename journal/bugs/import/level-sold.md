# A scheduled state of charge was sold

ID: fixes7a-3

A model tester of the fixes found that `Scheduled SoC MWh` was sold and `Trade size MW` ignored, because the fix of
clients6-7 let any word for a sale outrank a level, and took every size for a limit.

**Fix.** Only a level in brackets yields, and a size is no limit.

**Test.** New rows in `schedule_columns_test.go` failed without the fix.

**Cost.** None.
