# A schedule's column `region` was ignored

ID: clients17-7

- **Found by:** A model tester, on real processes.
- **Symptom:** A file for north was sold in the whole fleet, or in the region of `--region`.
- **Cause:** The reader compared the rows' values, but did not return the value.
- **Fix:** `POST /v1/schedule-files` returns it as `region` if such a region exists, and otherwise adds a note. The command line
  and the console refuse a submission or an amendment for another scope.
- **Test:** The new steps of `TestTraderWorkflow` failed without the fix. The tester's script passes with it.
- **Console:** `TestScheduleFileForARegionIsNotSoldInTheFleet` covers the submission.
- **Cost:** Such a file needs `--region`. The check needs both a node and a `zephra` of this release.
