# A fleet order made other regions charge without a warning

ID: console-7

- **Found:** A model tester sold 2.5 MW in one region and ordered 1 MW for the fleet. The order showed +5.6 kWh, and its
  settlement -8.3 kWh.
- **Cause:** A fleet order includes the regions' targets. Its run is the fleet's power, and its settlement is what
  remains beside the regional trades. Nothing said so.
- **Fix:** The answer to the order, or to the regional trade, names the power of the other regions, and says that
  settlement counts it for the order.
- **Not changed:** Both figures. The order's metered and displaced energy add up to its run, and crediting the run would
  count the sale twice.
- **Tests:** `TestFleetOrderBelowARegionalSaleWarnsThatOtherRegionsCharge`.
- **Cost:** Each new order and schedule builds the position once more.
