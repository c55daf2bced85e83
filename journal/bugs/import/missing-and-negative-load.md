# Zeros marked `Missing`, and negative consumption, were billed as no load

ID: clients17-lead

- **Found by:** A model tester, as a lead. Both repeated with `zephra bill`.
- **Symptom:** Twelve such zeros in three days lowered the energy charge from 75.30 to 63.10. A column `Consumption` with
  only negative values had none. Neither had a note.
- **Cause:** The reader ignored columns of quality, and took every negative import for an export.
- **Fix:** A zero whose row says `Missing` in a column such as `Quality` is a gap. Imports with a negative value and no
  positive one are refused, unless the column is named as net or as an export.
- **Test:** `TestZeroMarkedAsMissingIsAGap` and `TestLoadWithOnlyNegativeImportsIsRefused` failed without the fix.
- **Cost:** Over 24 hours of such zeros are refused like any gap, unless `--missing-value` is `none`. Other words and
  codes of quality are not read.
