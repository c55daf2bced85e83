# An order without energy kept its allowance

- **Found:** By an independent tester (a model), on real processes, without a fault. Under a limit of 400 kW, a group's order had stopped, because a later
  sale held its energy. It kept 229 kW of allowances at 0 W, and another group's order of 300 kW got 171 kW. An order that is curtailed for
  an award's energy does the same. aedc7887 has the first form too.
- **Cause:** The division took each order at its saved power, and knew nothing of the bands.
- **Fix:** Dispatch records each site's band as a power, in the pass that it already makes. An order or a signal that may not spend sold energy gets no allowance beyond that.
  The restricted range would not do, because a site without an allowance then looks like one without energy.
- **Test:** `TestOrderWithoutUnsoldEnergyStrandsNoAllowance` and `tests/cases/order-without-energy-strands-allowance`.
- **Cost:** 16 bytes for each site, while a limit exists and a target competes with sales.
