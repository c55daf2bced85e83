# No alarm names a sale of the fleet beside a region that recharges (open)

- **Found by** `market` seed 405 at 5f075854. For 4.5 s an overdue raise made the fleet charge 3.7 MW more than its schedules. The
  check found 4,676 Wh of a fleet sale missing, but the alarm named only a region's sale.
- **Wrong guess.** Bisection names 9c7dbfcc, but that commit only changes which requests the seed draws. The scripted test also
  fails at 1a182a5c.
- **Cause.** The raise kept a region with a sale of its own charging. The forecast (`solveSlots`) subtracts that region's whole
  shortfall from the fleet's target, and so finds the fleet's schedules deliverable. The check (`addSaleSample`) gives the error
  to the fleet's sale, apparently because the region's charge counts as a part of the fleet's purchase.
- **Test.** `TestKnownIssueNoAlarmNamesAFleetSaleBesideARegionThatRecharges`. It was not run on real processes.
- **No fix was tried.** It is not established which of the two attributions agrees with settlement. The check is unchanged.
