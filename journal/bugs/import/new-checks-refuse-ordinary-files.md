# New checks refused unambiguous files

ID: fixes18b-6

- **Found by:** A model tester of the last fixes, on real processes.
- **Symptom:** Refused were a NEM12 file with an unused channel E2, a price beside `Day-ahead volume (MWh)`, and a load with
  `Consumption time` beside a column of dates.
- **Cause:** Null data of one import channel voided the sum. Any numeric column could stand for the market, and any date
  for the interval's time.
- **Fix:** An import channel other than E1 without any value is omitted, with a note. A column of power or energy names no
  market. A load's column of dates does not compete unless another column may hold its time of day.
- **Test:** `TestVolumeOfAMarketIsNoPriceColumn`, `TestColumnOfDatesIsNoTimeOfALoad` and a new case of
  `TestMissingImportsOfNEM12AreGaps` failed without the fix. Seven of the tester's ten files are read again.
- **Cost:** The other three, with `Export amount ($)`, `Export payment (£)` or `Export voltage (V)`, still need
  `--load-column`. That refusal is [deliberate](export-with-price-dropped.md): lists of known words twice let a
  metered export be dropped.
