# An order sold the charge of a pending change to `stacked` during a call (core12-1)

**Found.** A model tester placed a call of 556 Wh during that change. An order then sold 23 kWh that the sites had charged for it.

**Cause.** A deferral returns a site to `overlapping`, and an envelope cannot state a floor between the two modes. The charge
that the site had reached became free.

**Fix.** Such a site discharges only while a call has suspended the trades, and trades run only while the other sites can
serve them and the calls. So its charge falls only for a call. [A later fix](../dispatch/deferred-site-serves-no-order.md) lets it trade
the charge above its stacked floor.

**Failed attempt.** The first fix suspended all trades during the deferral, also beside sites with ample charge (`minute` seed 2199).

**Rejected.** A higher share in the envelope would keep each site's floor, but sites would enforce shares that the ledger never granted.

**Tests.** `TestOrderSellsNoChargeOfADeferredStackedFloor`, `TestOrderRunsAtOtherSitesBesideADeferredStackedFloor`.

**Cost.** The tracking check reads a site's floor from its envelope, so it can report an order that only that charge would meet.
That stays open, with `TestKnownIssueCheckExpectsAnOrderToSpendADeferredStackedFloor`. [Four attempts](../checkers/attempts-at-failing-seeds.md#a-deferred-change-to-stacked)
in the center left that test failing.
