# A site whose change to `stacked` is deferred serves no order from its free charge

- **Found by** `minute` seed 5650 at 177a05e0. Two overlapping calls were delivered, but an order lacked its 35 MW for 3.4 s,
  although one site had over 3 MWh above its stacked floor.
- **Wrong guess.** The overlap of the calls. One call is enough.
- **Cause.** A change to `stacked` was pending, and a short temporary raise made that site's floor pending too. The call deferred
  both. The deferral outlasts the raise, and
  [a deferred site discharged for no trade](../trading/order-sells-a-deferred-floor.md), even from charge above its stacked floor.
  So the order stayed suspended while the call ran. No floor and no call was affected.
- **Regression** of 9b9bad2d and 1fdcd030. The fleet gave 100 kW in place of 600 kW.
- **Fix.** Such a site trades the charge above its saved floors, less two leases of its rated power, because it does not enforce
  those floors by itself. No entry or state changes.
- **Tests.** `TestDeferredSiteServesAnOrderFromTheChargeAboveItsStackedFloor`, `TestOrderStopsAtTheStackedFloorOfADeferredSite`.
  It was not run on real processes.
