# The fleet's power omits the recharge of an unreachable inverter (fixed)

ID: final21-2

- **Found by:** a model tester, on real processes.
- **Symptom:** `zephra status` showed 350 kW from "3 of 3 sites" for a true 100 kW, and 0 W for the region that charged 250 kW. The sites'
  own readings added up to 100 kW.
- **Cause:** Since fa38b21d, `scopeSummary.addSite` moves that power from `Power` to `unconfirmedPower`, but counts the site in the
  coverage. The totals of the fleet and of a region have no field for unconfirmed power.
- **Fix:** The coverage leaves out that site, as it does a silent one. It costs nothing.
- **Test:** `TestCoverageExcludesASiteWhoseRechargeIsAssumed`.
