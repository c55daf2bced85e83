# A name in a price heading was read as a subunit

ID: clients9-8

- **Found by:** a model tester, on real processes. It was a regression of the fix that reads subunits.
- **Symptom:** `Mills substation $/kWh` divided prices by 1,000, and `Zone (C) price per kWh` or `C$/kWh` by 100.
- **Cause:** The word or letter counted anywhere in the heading.
- **Fix:** It counts only in the position of a unit. `C$` is the Canadian dollar.
- **Test:** `TestPriceInASubunitIsConvertedOrRefused` failed without the fix.
- **Cost:** None measured.
