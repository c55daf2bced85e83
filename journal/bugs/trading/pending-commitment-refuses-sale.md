# A pending commitment refused a regional sale that fitted

ID: fixes10d-3

- **Found by:** a model tester, after the fix of trade4-2, beside a discharge order for another region.
- **Cause:** That region's part of the commitment came out of the sale, however much the others could charge.
- **Fix:** It comes out of their unsold charge first, as for a sale of the fleet.
- **Test:** `TestRegionalSaleFitsIfItsRegionCanChargeThePendingCommitment`.
- **Also:** The same cause made a region charge against its order for a small sale elsewhere (fixes10d-4).
