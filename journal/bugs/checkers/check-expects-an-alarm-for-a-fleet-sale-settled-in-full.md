# The check expects an alarm for a fleet sale that is settled in full

This describes a6bdb883 and earlier commits. [The failing seeds](../../failing-seeds.md) has the corrections and what is still open.

- **Found by** `market` seed 405 at 5f075854. For 4.5 s an overdue raise made the fleet charge 3.7 MW more than its schedules. The
  check found 4,676 Wh of a fleet sale missing, but the alarm named only a region's sale.
- **Wrong guesses.** Bisection names 9c7dbfcc, but that commit only changes which requests the seed draws. This was first filed as a
  missing alarm.
- **The alarm is right.** In that time settlement gives the fleet's sale its 4,035 kW, and the region's sale -2,018 kW for a sold
  122 kW. So the alarm names exactly the sale that is settled short. Naming the fleet's too would be a false alarm.
- **Cause.** The raise kept the region charging. Settlement and the alarm let a region carry the fleet's purchase only as far as the
  fleet lacks it. The check (`addSaleSample`) lets it carry any power up to that purchase, and gives the excess to the fleet's sale.
  `zephra verify` uses the same check.
- **Test.** `TestKnownIssueCheckExpectsAnAlarmForAFleetSaleThatIsSettledInFull` asserts the settlement and the alarm, and expects the
  check to fail. It was not run on real processes. It replaces a test that demanded the alarm. A second model reviewed that, and
  found that the earlier test's own sales are also settled in full for the fleet.
- **The check is unchanged.** A correct one would move that energy to the region's sale, which needs a review by a second model.
