# An order beyond its reach absorbed an outer signal

- **Found:** By the seed sweeps (`limits` 1389).
- **How it showed:** A region's order of -3.6 MW, under a charge limit of 1.8 MW, absorbed a fleet signal of 1.4 MW.
- **Cause:** Only against a sale or a call was carried power measured from the reachable part of the target.
- **Fix:** That exception is removed ([nested-trades](../../nested-trades.md)).
- **Test:** `TestInnerOrdersBeyondTheirReachAbsorbNoOuterSignal`.
- **Cost:** Such an order's batteries now follow the signal, and may run against the order. It is credited with the power that it could reach.
