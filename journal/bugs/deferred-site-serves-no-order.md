# A site whose change to `stacked` is deferred serves no order from its free charge (open)

- **Found by** `minute` seed 5650 at 177a05e0. Two overlapping calls were delivered, but an order lacked its 35 MW for 3.4 s,
  although one site had over 3 MWh above its stacked floor.
- **Wrong guess.** The overlap of the calls. One call is enough.
- **Cause.** A change to `stacked` was pending, and a short temporary raise made that site's floor pending too. The call deferred
  both. The deferral outlasts the raise, and
  [a deferred site discharges for no trade](core12-1-order-sells-a-deferred-floor.md), even from charge above its stacked floor.
  So the order stays suspended while the call runs. No floor and no call is affected.
- **Test.** `TestKnownIssueDeferredSiteServesNoOrderAfterItsRaiseHasEnded`: the fleet gives 100 kW in place of 600 kW, and 600 kW
  without the raise.
- **No fix was tried.** One could end a site's deferral once its charge covers its saved floors.
