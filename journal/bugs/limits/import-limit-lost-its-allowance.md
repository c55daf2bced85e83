# Plans and orders took the allowance that an import limit needed

**Found.** An independent tester (a model) found it on real processes. Under a limit of 300 kW, a site that needed 100 kW for its import limit of 200 kW imported 250 kW beside other sites' plans, and 300 kW beside another group's order.

**Cause.** Meter limits shared the tier of plans, below trades.

**Fix.** They precede every trade ([allowance-ranks](../../allowance-ranks.md)).

**Tests.** `TestImportLimitGetsItsAllowanceBeforeAnOrder`.

**Cost.** A trade, also a call, lacks what an import limit takes. Admission counts that need for the next hour (`TestAdmissionLeavesTheAllowanceThatAnImportLimitNeeds`), so a later sale is put at risk by a load that lasts. A load that rises beyond a site's allowance waits for one move.
