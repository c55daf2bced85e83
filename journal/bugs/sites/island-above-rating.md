# Nodes refused a site whose island drew more than its rated power (site-2)

**Found.** A model tester let an inverter rated 125 kW for charge supply a 180 kW building. The site lost contact, and
its spent share stayed in the enforced reserve.

**Cause.** The bound of 110% of the rating also applied to an island, whose power the building sets.

**Fix.** An island's power may be anything that takes at least 10 minutes to empty the battery. It enters no total of
the fleet's status.

**Test.** `TestIslandMayExceedTheRatedPower`. In the script the reading is 0.4 s old, and `site_islanded` is raised.

**Cost.** None.
