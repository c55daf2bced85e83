# An order around an award keeps its sites from carrying an outer sale

- **Found:** By the `mixed` seed 314.
- **How it showed:** A fleet sale needed the sites of a group with an award. While their region had an order, it lacked most of its power, and ended 34% short.
- **Cause:** An order offsets the values of an award inside it. Whatever the award's sites carried would then change with each value and absorb it, so `limitCarriedPower` lets them carry nothing, and the sale is curtailed.
- **State:** Open. `TestKnownIssueLaterOrderAroundAnAwardLeavesAnOuterSaleItsPower` is expected to fail. The order must yield instead. Withholding it would remove its zone and its reach, from which the next
  round decides, so it would return at once. Serving it as a constant on top of the award would state a curtailment for each value. Both were reasoned, and neither was built.
