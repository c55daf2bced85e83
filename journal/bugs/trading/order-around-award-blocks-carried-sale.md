# An order around an award kept its sites from carrying an outer sale

- **Found:** By the `mixed` seed 314. Not run on real processes. An admission on an old supply was suspected first, but the award had its verdict after the sale and the stop were saved.
- **How it showed:** A fleet sale needed the sites of a group with an award. While their region had an order, it lacked most of its power, and ended 34% short.
- **Cause:** An order offsets the values of an award inside it. Whatever dispatch let the award's sites carry would change with each value and absorb it, so `limitCarriedPower` let them carry nothing, and the sale was curtailed.
- **Fix:** `assignFixedCarried` moves what the sale would lose into the targets of the award and of the order, as far as the award leaves that power. It depends on the reaches and not on the value, so it absorbs none.
- **Rejected:** Withholding the order would remove its zone and its reach, from which the next round decides, so it would return at once. Serving it as a constant on top of the award would state a curtailment for each value. Both were reasoned, and neither was built.
- **Test:** `TestLaterOrderAroundAnAwardLeavesAnOuterSaleItsPower` and `TestAwardCarriesAnOuterSaleUnderAnOrderAndALimit`.
- **Not solved:** The sale is still curtailed during a call, for an award inside another, and if a further target lies between the order and the award. An award carries for only one scope in this way.
