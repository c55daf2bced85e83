# A limit file of another group loads if its column is named group or scope

- **Found:** By an independent tester (a model), on real processes. docs/power-limits.md says that such a file is
  refused. The steps of `north/feeder-8` were enforced on `north/feeder-7`, without a note. Rows of several groups
  load as one limit too.
- **Cause:** `scopeColumnPattern` matches only `region`, `zone`, `site` and `siteid`. The check also ignores the
  region of a file for a scope `site:ID`.
- **Fix:** The columns `group` and `scope` name a limit file's scope too. For `site:ID`, the command and the console compare the
  site's group or region.
- **Test:** `TestLimitFileNamesItsScopeInAGroupColumn`, `TestLimitFileOfAnotherRegionIsRefused`,
  `TestLimitFileOfAnotherRegionIsRefusedForASite`, and
  `tests/cases/limit-file-ignores-group-column`.
