# The energy of a kept floor goes to a share

- **Found by** an independent tester (a model). Ten sites kept their client reserves after a
  [late lowering](../../lowering-in-flight.md). When the cut region expired, their floors rose to 616 kWh on batteries of 600 kWh.
  The fleet charged at 2.5 MW under an order to discharge 0.2 MW, and confirmed none of the new shares.
- **Cause.** `computePresentShares` and `GetShareLimit` use the saved base, and `canHoldShare` ignores `Status.KeepsFloors`.
  `planSiteLease` confirms no higher share of such a site, even if it keeps only 10 Wh and holds the share in full.
- **Status.** Open. `tests/cases/kept-floor-takes-freed-share` shows it. aedc7887 keeps no floors, and passes.
