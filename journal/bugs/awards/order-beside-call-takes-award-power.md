# Beside a call, an order takes the power of an award

- **Found:** By an independent tester (a model), on real processes, without a fault. A limit of 600 kW left room for a call of 400 kW, an award of 150 kW and 50 kW of a sale.
  With an order in a third group, the award's group ran at 150 kW before and under a value of 150 kW. Its precision was 0, with all its power shown as available,
  while the sale's group kept 150 kW. Without the order the precision was 1. aedc7887 had a precision of 0.75.
- **Cause:** `limitCarriedPower` returned early during any call, so dispatch let the award's group carry the call while lower trades kept their power.
- **Fix:** `curtailForCall` curtails the lower trades of every scope by what the call lacks beside the awards, and the bound is lifted only if a lack remains.
  The bound alone would leave the fleet below its target, which the award's report reads as an absorbed value. The case now has a precision of 0.9997.
- **Cost:** The other sites spend more of their energy on the call, so a call that needs the energy of the award's sites suspends the trades earlier.
- **Test:** `TestCallTakesThePowerOfLowerTradesBeforeThatOfAnAward` and `tests/cases/order-beside-call-takes-award-power`.
- **Status:** Fixed.
