# A stream of new limits delayed a stop by 5 s

**Found.** `tests/cases/full-tables`, with 200 concurrent requests for limits of single sites among 22,000.

**Cause.** Each entry with a new limit indexes all sites, and a stop waited behind 200 of them.

**Fix.** Queued new limits without steps share one entry, up to 256. Applying already supported that.

**Test.** `TestQueuedNewLimitsShareAnEntry`. On three shared cores, the case then saved 15,977 limits in 100 s and not 5,093, and its slowest stop took 2.0 s and not 4.9 s (one run each).

**Cost.** Those limits have one version.
