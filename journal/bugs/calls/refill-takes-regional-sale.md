# The refill took the charge of a regional sale (trade4-1, trade4-2)

**Found.** A model tester sold in one region soon after an announced call. The sale got 30%, and nothing beside an order
for another region.

**Cause.** The model refilled each site by itself, but the real refill takes the free charge of every site.

**Fix.** Before a regional sale that follows a call, the other regions must have refilled too. Admission checks that,
and their sites charge ahead for it.

**Test.** `TestRegionalSaleAfterACallIsDeliveredBesideTheRefill`. The tester's sale gets 1,849 of 1,875 Wh.

**Cost.** Such a sale is refused even if its own region could cover the others' refill.

**Beside an order** the energy model's sale still got nothing, because that rule ended with the call. It now holds while
any commitment is pending. That alone gave 51%: the other region charged just in time, and the refill took the seller's
charge first. So all sites start as early as the seller (`TestOrderElsewhereYieldsToTheRefillThatARegionalSaleNeeds`, 98.8%).
