# A wider scope lifts a utility's limit whose steps are kept

- **Found:** By an independent tester (a model), on real processes. G2: while its event had an invalid value,
  an operator widened the mapping from north to the fleet, without `--free-sites`. The limit of 40 kW was removed,
  and the battery ran at 250 kW. A wider scope also removed it after `openadr disable`, while the server failed.
- **Cause:** `deriveLimit` calls `keepSavedSteps` only for an equal scope, while `checkMappedLimits` accepts any
  scope that covers the saved one.
- **Fix:** Both use `CoversScope`.
- **Test:** `TestWiderScopeKeepsTheSavedSteps`, and `tests/cases/openadr-wider-scope-lifts-limit`.
- **Cost:** The kept steps bound the wider scope.
