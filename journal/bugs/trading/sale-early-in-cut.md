# A sale that was accepted in the first seconds of a cut fell short

ID: fixes10d-5

- **Found by** a model tester. Sold 3 s into a cut without a contingency, it got about 80%, and as little as 33% beside an order.
- **Cause.** Admission counts a site and its share until the site is unreachable, up to 6 s into a cut.
- **Fix.** A schedule starts a contact check. While the sites that have yet to answer would be a split, its verdict waits
  until each has answered or is unreachable.
- **Failed attempt.** The first version waited only until the reachable sites without an answer were no split. Sites
  become unreachable one by one, so it still counted the last ones, and a sale on real processes lacked 10%.
- **Tests.** `TestSaleInTheFirstSecondsOfACutWaitsForTheSilentSites` and `TestSaleThatIsOfferedEarlyInACutIsDelivered`. On
  real processes, a sale that was offered 1 s into a cut of 8 of 20 sites lacked 23.5% before, and 0.02% after.
- **Cost.** Each schedule takes a probe of the fleet and a round trip longer, and up to 6 s in a split. Not measured at scale.
- **A cut that is too small for a split** still cost a sale 5.5% in the simulation. Waiting for those sites would not help a
  large fleet, which has a further cut during each wait. The verdict now follows a second after the probe, and counts the sites
  without an answer as silent (`TestSaleThatIsOfferedEarlyInASmallCutIsDelivered`). That second is its cost, and a site with
  a longer round trip is not sold.
- **Untraced.** Why an order also discharged after the expiry, while the tester's sale lacked energy.

**Review.** A second model found the changed tests sound. The energy model's instant answers skip only the wait. With an admission
that ignores the check, both the model's test and the simulation's fail.
