# During a call, a charging signal cancelled a firm sale (trading-11)

**Found.** A model tester sent a signal of -110 kW beside a sale and a call of 100 kW each. The sale got 304 of 1,000 Wh.

**Cause.** A call displaced every trade of a scope whose sum charged.

**Fix.** It displaces the signal, and the order or schedules only if they charge too. The tracking check had the same
rule, and now requires the sale.

**Test.** Two rows of `TestComputeTargets`.

**Cost.** Cluster version 4. Settlement applies the new rule also to the unsettled minutes before the upgrade.
