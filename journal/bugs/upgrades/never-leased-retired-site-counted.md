# A limit counted a retired site that never had a lease

Found by an independent tester (a model). a6bdb883 had retired it, and the live sites delivered 0 of 120 kW.

Only cluster version 6 marked such a retirement. The raise to version 7 now marks the earlier ones. Shown by
`TestUpgradeCountsNoRetiredSiteThatNeverHadALease`.

Cost: one pass over the sites in that entry.
