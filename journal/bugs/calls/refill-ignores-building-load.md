# A refill missed its deadline under the buildings' load

ID: core9-4

A model tester set loads of 90 kW under import limits of 100 kW. After the deadline, 0.95 of 6.1 kWh was missing.

**Cause.** The state machine planned the override once, from registered powers and import limits.

**Fix.** The leader repeats the estimate with the reported loads and powers, and saves an earlier override once half of the
margin is gone.

**Test.** `TestRefillMeetsItsDeadlineUnderTheBuildingLoad`.

**Cost.** One field of an entry, from cluster version 4. The override never moves back, so a short peak of load can make
orders yield early.
