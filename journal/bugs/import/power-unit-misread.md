# Power was sold 4 to 1,000 times off

ID: clients12-4

- **Found by:** a model tester, on real processes.
- **Symptom:** `Sold MW (of 600 MWh)`, `MWh per hour`, `Volume (0.1 MW)` and `kW ('000)` sold other amounts than they state.
- **Cause:** The reader took the last unit of a heading and ignored the rest. Only loads were checked for a multiplier.
- **Fix:** A text with different units, or with a denominator other than the interval, is refused. An energy per hour is a
  power. `findMultiplier` checks schedules too, and finds a factor in the text of the unit.
- **Test:** `TestUnitOfPowerIsReadOrRefused` failed without the fix.
- **Rejected or left:** An allow-list of all words in the heading would refuse the names of sites and products.
- **Cost:** `2027 kWh` and `BESS 10 MW` need a flag or another name.
