# A sale after an announced call got nothing on unequal sites

ID: core6-3

**Found.** A model found it with a variant of a model tester's script. Half of the sites had import limits, and a sale of
the fleet got 0 of 48 kW.

**Cause.** Admission let the fast sites charge before the call for the refill that the slow ones would lack. The
reservation made each site charge only for its own refill and its part of the sale.

**Fix.** `divideRefill` also assigns the missing refill to the sites that can hold it. As before a regional sale, every site
also charges ahead for its own refill.

**Test.** `TestSitesChargeBeforeAnAnnouncedCallForTheRefillOfOthers`.

**Cost.** Orders yield to that charge. Each slot of such a sale adds the refill that is still missing, so sites can keep
more than they need.
