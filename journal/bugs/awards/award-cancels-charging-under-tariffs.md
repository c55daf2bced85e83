# Beside an award, a fleet with tariffs did not charge for orders

- **Found by** an independent tester (a model), on 320 real sites without a fault. 6f4314ee caused it, and aedc7887 passes.
- **How it showed.** With one nearly full battery and an idle award of 2.77 MW, an order of -3 MW got 0 W, and was shown as curtailed for the award.
- **Cause.** `recordUnsoldPower` summed ranges that end at the demand limits, and `computeBandedPower` compared that with a reach which passes them.
  All charging beyond a demand limit thus counted as withheld by the bands.
- **Fix.** The unsold range includes the headroom of each site whose band does not bind.
- **Test.** `TestPurchaseBesideAnAwardPassesTheDemandLimits`. The case `award-cancels-charging-under-tariffs` now gets -3.0 MW.
