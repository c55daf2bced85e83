# A region's short sale was credited in full

ID: a-m-5

- **Found:** In `market` seed 10165, where only the alarm was fixed.
- **Cause:** When another region offset a region's error, the fleet's trade took all of that error from the region.
- **Fix:** As for the alarm, a region carries at most the fleet's own claims. The offset is the fleet trade's imbalance, as
  it already is when a region makes up for one that is cut off.
- **Tests:** The case "error of a region that another offsets" of `TestOverlappingTradesShareTheMeteredEnergy`.
  `market` seeds 1 to 120 pass.
- **Cost:** None.
