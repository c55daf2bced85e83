# The assumed recharge of an unreachable inverter was shown as measured

ID: fixes18b-4

- **Found by:** a model tester, on real processes. A regression of [that assumption](../sites/modbus-cut-hides-recharge.md).
- **Symptom:** An inverter lost power in a recharge. The fleet gave 350 kW, and its order showed 100 kW without a range.
- **Cause:** The totals took the power of every reachable site as measured.
- **Fix:** A negative power with `inverter_unreachable` counts as unconfirmed, in a range up to 0 W, as for a silent site.
- **Test:** `TestAssumedRechargeOfAnUnreachableInverterIsUnconfirmed` failed without the fix.
- **Rerun:** The order shows 350 kW delivered and -250 to 0 kW unconfirmed, for a true 349 kW.
- **Left:** The fleet still makes up for the assumed power. The site's own status and readings show it beside the fault.
