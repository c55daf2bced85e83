# Readers of CSV merged successive meter epochs

- **Found by** an independent tester (a model).
- **Symptom:** The documented subtraction gave -5 MWh for an idle battery.
- **Cause:** Successive epochs of 19 or 20 digits are equal as 64-bit floats.
- **Fix:** In CSV, the epoch has the prefix `e`. Quotes would not help, because readers infer types after they remove
  them.
- **Test:** `TestCSVMeterEpochsCannotBeReadAsFloats`.
- **Cost:** A program that parses the column as an integer must remove the prefix.
