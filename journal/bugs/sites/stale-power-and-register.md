# A trade between two refreshes of both the power and the registers was 0 Wh and `complete` (partly open)

ID: fixes13c-4

- **Found by:** a model tester, on real processes.
- **Symptom:** With a refresh every 8 s, orders of 332 Wh were settled at 0 to 28 Wh, and `complete`.
- **Cause:** A lag is estimated from the power, and no reading shows the trade's.
- **Fix:** An update between two idle readings that exceeds 3 s of the site's rated power shows stale values. A trade that
  starts or ends in the 30 s before it is `estimated`, with that update as its uncertainty. The energy is not moved.
- **Tests:** `TestUnsampledUpdateAboveTheRatedPowerMakesARowEstimated` failed without the fix. `TestUpdateOfAnIdleBatteryIsUnsampled`.
- **Rerun:** The three orders are 0 Wh and `estimated`, within 331 to 335 Wh.
- **Failed attempt:** Without the comparison with the rated power, orders of 0.7 s at an exact inverter were `estimated`, 3 of 4
  on real processes. `zephra verify` takes any such row for a violation if no site stopped, so that was not kept.
- **Left:** A smaller update has the readings of an exact register and a short run just before it, so they cannot locate
  the energy (`TestKnownIssueTradeBetweenTwoRefreshesOfThePowerIsSettledAtZero`). A trade also stays `complete` if the
  update comes over 30 s later, or after its interval is stored.
- **Cost:** A coarse register that steps at an idle site makes the trades of the 30 s before `estimated`.
- **Second test:** A model tester found 0 Wh within 6 Wh for 399 Wh, because a pending lag suppressed this uncertainty. Both
  now add up (`TestUnsampledUpdateAddsToTheUncertaintyOfALag` failed without that). See also
  [an update that comes with power](../settlement/stale-update-with-power.md).
