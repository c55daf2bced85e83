# A slow monotonic clock dated a backlog late

ID: site-15

- **Found by:** a model tester, on real processes.
- **Symptom:** Up to 0.89 s in 100 s at -9,000 ppm.
- **Cause:** The node used the site's monotonic clock alone.
- **Fix:** If the site's wall clock gives an age that is higher by at most the permitted drift, that age applies.
- **Test:** `TestAgeOfABacklogUsesBothClocksOfItsSite`.
- **Rerun:** `slow-clock-dates-backlog-late` passes.
- **Rejected or left:** Adding 1% to every age would date a correct site's backlog 36 s early for each hour, and move
  energy between settled intervals. If both clocks of a site are slow, timestamps are still late by that drift. Ages are
  not affected.
- **Cost:** None.
