# A last row with an invalid time and a unit was dropped as a footer

ID: clients12-lead

- **Found by:** a model tester, in one run.
- **Symptom:** The last row `12:00,"1,5 MW"` of a schedule was not sold, and no error named it.
- **Cause:** Units are cut only from rows with a valid time, so that row had neither a time nor a number.
- **Fix:** At either end of the data, a number with a unit beside a time of day or a date makes a row data.
- **Test:** `TestFirstOrLastRowWithAnInvalidTimeAndAUnitIsRefused` failed without the fix.
