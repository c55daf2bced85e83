# A column of money, limits or weather changed the load

ID: clients12-8

- **Found by:** a model tester, with `zephra bill`.
- **Symptom:** `Export credit ($)` and `Return temp (F)` were subtracted from the load, and `Import capacity kW` replaced it.
- **Cause:** One word of a direction made any column a flow, and a column without a unit took that of the import.
- **Fix:** Money, limits and units per area are ignored. Beside a certain flow, a column with a direction is refused if it has
  no unit and an unknown word, or if it may be a forecast or a credit.
- **Test:** `TestColumnThatIsNoMeteredFlowIsIgnoredOrRefused` failed without the fix.
- **Rejected or left:** Ignoring every uncertain column would drop a real export without an error.
- **Cost:** `Usage kWh,Solar roof` needs `--load-column` and `--export-column`, or a unit.
