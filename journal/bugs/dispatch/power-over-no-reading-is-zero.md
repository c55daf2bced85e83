# A sum of power over no reading is 0 W during an assumed recharge (open)

ID: final22-2

- **Found by:** a model tester, on real processes.
- **Symptom:** The only inverter of a region was unreachable, and charged at 250 kW. `zephra status` showed 0 W from "0 of 1 sites",
  and `power_w` was 0 instead of `null` (TEL3).
- **Cause:** Since 5780206f the coverage excludes that site, but `getReadingSums` and the CLI's status still pass `ReachableCount`.
  9a195b37 also shows 0 W, from "1 of 1 sites".
- **Attempt:** None.
- **Test:** `TestKnownIssuePowerOverNoReadingIsZeroDuringAnAssumedRecharge`.
