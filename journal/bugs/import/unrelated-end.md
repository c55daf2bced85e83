# Further titles about another end moved a sale

ID: fixes7a-2

A model tester of the fixes found that `Peak expected in hour ending 18` moved a sale, because the fix of clients6-6
accepted that term anywhere.

**Fix.** The term before a number, a clause without the times as its subject, and a title about the state of charge are
refused.

**Test.** New rows in `schedule_columns_test.go` failed without the fix.

**Cost.** None.
