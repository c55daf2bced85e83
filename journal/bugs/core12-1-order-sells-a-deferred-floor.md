# An order sold the charge of a pending change to `stacked` during a call (core12-1)

**Found.** A model tester placed a call of 556 Wh during that change. An order then sold 23 kWh that the sites had charged for it.

**Cause.** A deferral returns a site to `overlapping`, and an envelope cannot state a floor between the two modes. The charge
that the site had reached became free.

**Fix.** Calls suspend trades while a mode is deferred. If the deferral outlasts a call that has ended early, its sites do not
discharge. So the fleet's charge falls only by the energy of the calls.

**Rejected.** A higher share in the envelope would keep each site's floor, but sites would enforce shares that the ledger never granted.

**Test.** `TestOrderSellsNoChargeOfADeferredStackedFloor`.

**Cost.** Sites that have completed the change do not trade during such a call either.
