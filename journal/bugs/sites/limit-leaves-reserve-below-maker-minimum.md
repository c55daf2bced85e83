# Under a limit, SoCRsvMin stays below a maker's minimum that the battery has passed

- **Found:** By an independent tester (a model), on real processes. P1, S4: a battery charged from 28.5 to 30.3
  kWh, with a maker's minimum of 30 kWh. `SoCRsvMin` stayed at 4.8%. With the controller dead, a blackout took the
  charge to 28.6 kWh.
- **Cause:** `selectMinimumReserve` keeps the previous value until the charge has risen by 1% of the capacity,
  or has passed the maker's minimum plus the guard band. It does not follow the charge across the minimum itself.
- **Fix:** While the battery charges within a guard band of the maker's minimum, the reserve follows each sample.
- **Test:** `TestMinimumReserveFollowsTheChargeAcrossTheMakersMinimum`, and
  `tests/cases/limit-leaves-reserve-below-maker-minimum`.
- **Cost:** Up to one write of `SoCRsvMin` for each sample in that band.
