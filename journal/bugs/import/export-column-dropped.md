# An export column that names a tariff or a limit was dropped

ID: fixes13b-3

- **Found by:** a model tester, with `zephra bill`. A regression of [an earlier fix](unrelated-column-as-load.md).
- **Symptom:** `Export (feed-in tariff)` and `Export kWh after cap` were left out of the load, without a note.
- **Cause:** One word of money or of a limit made a column unrelated, wherever it stood.
- **Fix:** An omitted column whose direction is part of the load is refused by name, unless its unit or its whole name shows
  that it is no flow. A note names the columns that were used whenever an outflow's name was omitted.
- **Test:** `TestColumnThatIsNoMeteredFlowIsIgnoredOrRefused` failed without the fix.
- **Cost:** A column of prices without a unit, such as `Export peak rate`, needs `--load-column`.
