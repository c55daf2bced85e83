# An order without energy keeps its allowance

- **Found:** By an independent tester (a model), on real processes, without a fault. Under a limit of 400 kW, a group's order had stopped, because a later
  sale held its energy. It kept 229 kW of allowances at 0 W, and another group's order of 300 kW got 171 kW. An order that is curtailed for
  an award's energy does the same. aedc7887 has the first form too.
- **Cause, from the code:** `newClaimInterval` takes each order at its saved power, and `describeLimitedSite` applies neither the bands nor
  the curtailments for energy.
- **Test:** `TestKnownIssueOrderWithoutUnsoldEnergyStrandsNoAllowance` and `tests/cases/order-without-energy-strands-allowance`.
- **Status:** Open.
