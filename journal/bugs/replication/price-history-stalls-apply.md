# Years of prices delayed every entry

Found by an independent tester (a model). With 510 days of prices for 256 groups, orders took 0.6 s and stops up to 3.9 s.

The state's hash, which runs between two entries, read 512 elements of each list at each level of nesting. From cluster
version 7 the elements of a window share one budget. Voters compare these hashes, so the earlier rule stays until all
are upgraded. `TestNestedSlicesShareTheBudgetOfASample` shows it. Cost: a difference in one price is found later.
