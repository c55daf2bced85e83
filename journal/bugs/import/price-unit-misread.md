# Prices were still saved 100 or 1,000 times off

ID: clients12-6

- **Found by:** a model tester, on real processes. `Price (EUR) GR per kWh` was a regression against 3c86fe0.
- **Symptom:** A `Currency` of `GBp`, `price_per_kwh_p` and `Price (€/100 kWh)` were read as whole currency per kWh.
  `Price per kWh (USD) CT` and `Møre` were read as cents.
- **Cause:** Anything outside the lists of subunits meant whole currency. `\b` is no boundary of a word beside `ø` or `é`.
- **Fix:** A price per kWh without a currency may have only known words after its name. A `Currency` cell must name a
  currency. An abbreviation that is no numerator is refused in capitals or beside a currency, and so is a factor.
- **Test:** `TestPriceWithAnUnknownSubunitOrAFactorIsRefused` and `TestHarmlessWordDoesNotChangeThePriceUnit` failed without the fix.
- **Rejected or left:** Two longer lists of subunits had each fixed only their examples.
- **Cost:** `Price per kWh (daytime)` needs `--price-unit` or a currency.
