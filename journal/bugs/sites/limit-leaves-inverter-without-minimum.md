# Under a limit, a battery below its floor got no `SoCRsvMin`

- **Found:** By an independent tester (a model), on real processes. A new battery charged with a `SoCRsvMin` of 0%. With
  its controller dead, a blackout took the maker's minimum.
- **Cause:** A stop or an allowance omitted a reserve above the charge, toward which a device might charge, and wrote no
  lower one.
- **Fix:** `selectMinimumReserve` writes the charge instead, in steps of 1% of the capacity.
- **Test:** `TestMinimumReserveFollowsAChargeBelowTheFloor`, `tests/cases/limit-leaves-inverter-without-minimum`.
- **Cost:** Up to 100 writes of that register for a full charge under a limit.
