# A limit file with an ordinary heading was refused

- **Found:** By an independent tester (a model), before a release. aedc7887 loads "Max charge rate kW" and
  "P_max_export_kW", and b96bee2c refused them.
- **Cause:** `limitHeadingWords` lacked common words.
- **Fix:** The list has them. A heading with any other word still needs a column flag.
- **Test:** `TestLimitFileWithAnOrdinaryHeadingLoads`.
