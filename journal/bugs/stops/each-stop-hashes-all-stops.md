# Each new stop built a map of all stops

**Found.** `tests/cases/full-tables`. With 14,000 open stops, 200 concurrent ones took up to 5 s each.

**Cause.** `applyStops` built a map of every stopped site in order to look up one.

**Fix.** The first lookup scans the list. No result changes.

**Test.** The case: 15,000 stops took 29 s, and 14,073 had taken 102 s (one run each, on three shared cores).
