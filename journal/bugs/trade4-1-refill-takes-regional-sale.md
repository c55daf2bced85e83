# The refill took the charge of a regional sale (trade4-1, trade4-2)

**Found.** A model tester sold in one region soon after an announced call. The sale got 30%, and nothing beside an order
for another region.

**Cause.** The model refilled each site by itself, but the real refill takes the free charge of every site.

**Fix.** Before a regional sale that follows a call, the other regions must have refilled too. Admission checks that,
and their sites charge ahead for it.

**Test.** `TestRegionalSaleAfterACallIsDeliveredBesideTheRefill`. The tester's sale gets 1,849 of 1,875 Wh.

**Cost.** Such a sale is refused even if its own region could cover the others' refill.

**Open.** Beside the order, the tester's sale now gets 1,730 Wh, but the energy model's still gets nothing:
`TestKnownIssueOrderElsewhereTakesTheRefillThatARegionalSaleNeeds`. By reading, once the call is active the model places
the refill on the present charge, so no band limits that order.
