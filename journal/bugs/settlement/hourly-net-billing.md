# Net Billing Hourly was billed as instantaneous

ID: inputs-13

A model tester of the file imports found that such a tariff gave 684 in place of 360.

**Cause.** The rule was accepted by name, and nothing implemented it.

**Fix.** The bill nets imports and exports within each clock hour.

**Test.** `TestHourlyNetBillingNetsWithinEachClockHour` failed without the fix. The tester's script and its control
pass.

**Cost.** Open months under such a tariff get other figures.
