# A stopped or empty region was credited with its trade

- **Found:** An independent tester (a model), on real processes.
- **Symptom:** Beside a fleet order and an opposite fleet signal, a stopped region's sale was `complete` with 1,997 of
  2,000 Wh, and its batteries moved 0 Wh. An empty region's order showed 180 kW delivered.
- **Cause:** The division took the other sites' surplus for an outer trade that the region had carried. Dispatch also
  netted an unreachable sale against an opposite trade.
- **Fix:** The leader saves the reach of such a scope, and carried power counts only up to it. Dispatch nets only for
  silent sites. See [Crediting a scope](../../crediting-a-scope.md).
- **Tests:** `TestEmptyRegionsOrderRecordsNoPowerBesideAnOppositeSignal`,
  `TestOtherRegionsDeliverTheFleetsPurchaseBesideAnEmptyRegionsSale`,
  `TestSaleGetsNoEnergyWhileItsScopeCannotDeliverIt`.
- **Cost:** New state at cluster version 7. The fleet's net power then differs from the sum of its trades.
