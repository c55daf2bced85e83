# The alarm of a regional trade was labelled "whole fleet"

- **Found by** an independent tester (a model).
- **Symptom:** `alarms history --search north` omitted `schedule_at_risk` and `award_at_risk` of trades in north.
- **Cause:** Their scope had subjects but no regions.
- **Fix:** `joinTrades` adds the regions. Beside a trade of the fleet it adds all, so the recovery of that trade only
  narrows the scope.
- **Test:** `TestAlarmOfARegionalTradeNamesItsRegion`.
- **Cost:** Such an alarm that is open during the upgrade is raised once more.
