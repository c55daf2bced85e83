# An empty or foreign region hid a zone that names a region

ID: fixes20b-2

- **Found by:** a model tester.
- **Symptom:** A schedule with `zone` north and `region` NSW1 or empty was sold in the whole fleet, or in another region.
- **Cause:** Since 874a6b33 only the column `region` was compared with the fleet's regions.
- **Fix:** If it names none, the first scope column is compared, as before that commit.
- **Test:** `TestZoneColumnIsTheScopeIfTheRegionColumnNamesNoRegion`. The tester's case failed before the fix, and passes.
- **Left:** Only these two columns are compared, so a `zone` after such a `region` is still ignored.
  `TestKnownIssueZoneAfterAnEmptyRegionIsIgnored` is expected to fail.
