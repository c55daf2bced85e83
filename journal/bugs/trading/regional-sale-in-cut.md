# A regional sale that was accepted in a cut lost its last 6 s

ID: fixes8-lead

**Found.** A model tester sold in one region 6 s into a cut of another, without a contingency or any other trade.

**Cause.** Admission assumes that all sites charge for the silent shares at once. Only the selling region did, and at
the expiry the commitment took its charge. In a split no share moves back.

**Fix.** While a schedule is open, all sites prefer to charge until their unsold charge could replace the silent shares.

**Test.** `TestRegionalSaleInACutIsDeliveredAfterTheSilentSharesExpire` got 35 to 93%. The tester's run now passes.

**Cost.** In a cut that the contingency does not cover, sites may buy energy for shares that then return.
