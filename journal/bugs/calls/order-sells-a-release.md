# An order sold a release that the remaining charge could not replace (fixes10c-5)

**Found.** A model tester ended a call early while a site with an export limit served it. On real processes, with a weak
inverter at a large battery, none of 120 kWh returned to the commitment. Now 118 kWh do.

**Cause.** Trades ran while any free charge covered the call. Charge beyond a site's share limit can serve a long call,
but cannot become a share again.

**Fix.** Trades also stop when the charge that shares could take falls to the undelivered release.

**Failed attempt.** The first version also counted each battery's 1% buffer and rest margin, which no share takes. It lost
9 of 39 kWh.

**Test.** `TestOrderSellsNoReleaseThatFreeChargeCannotReplace`.

**Cost.** A call suspends all trades together, so one that takes the release also stops the others.
The fix also [suspended sales that took no release](call-suspends-a-harmless-sale.md).
