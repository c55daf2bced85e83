# "To grid" hid a purchase

ID: fixes7a-4

A model tester of the fixes found that `Charge MW (connected to grid)` was sold, because the fix of clients6-8 took "to
grid" for a sale anywhere.

**Fix.** Those words count only after a sign.

**Test.** New rows in `schedule_columns_test.go` failed without the fix.

**Cost.** None.
