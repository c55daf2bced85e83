# The estimated charge of a site could exceed its capacity

ID: fixes8

- **Found by:** a model tester, by reading.
- **Symptom:** 600,157 Wh for a battery of 600,000 Wh, in a unit test only. Offers already capped the charge; the time
  for which a reservation leaves orders unlimited did not.
- **Cause:** `estimateCharge` extrapolated a charging site's power without a bound.
- **Fix:** The estimate ends at the capacity.
- **Test:** `TestEstimatedChargeEndsAtTheCapacity` failed without the fix.
- **Cost:** None.
