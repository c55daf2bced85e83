# The heading `End` was lost to a row of units

ID: fixes14b-6

- **Found by:** A model tester, on real processes.
- **Symptom:** `End,Power` above `Local time,MW` was sold one interval late.
- **Cause:** Of two equally wide rows, the one that names a unit became the header, and the other a title.
- **Fix:** The file is refused if the first row names an end or a zone above the timestamps, or an outflow, as in `TS,Export`.
- **Test:** `TestHeadingOfEndsAboveARowOfUnitsIsRefused` and `TestHeadingOfAnOutflowAboveARowOfUnitsIsRefused` failed without the fix. The tester's script passes with it.
- **Cost:** The two rows must be merged.
