# Prices were saved 100 or 1,000 times off

ID: fixes11-8

- **Found by:** a model tester, on real processes. The prices that were too low were a regression against 3c86fe0.
- **Symptom:** `Price (c €/kWh)`, `Price per kWh (mils)` and `Price per kWh (paise)` were read as whole currency, and
  `Tariff (C) incl VAT (kr/kWh)` as cents.
- **Cause:** No pattern matched the first three. A letter in brackets counted as cents unless one of a few currencies was
  the numerator.
- **Fix:** `checkSubunits` refuses a subunit's letter before a currency, more names of subunits, and a letter in brackets
  that would be read as cents although it is a capital or the text names a currency. No conversion changed.
- **Test:** `TestPriceWithAnAmbiguousSubunitIsRefused` failed without the fix.
- **Rejected or left:** A subunit outside `otherSubunitWords` was still read as whole currency in `Price per kWh (name)`.
  [An allow-list](price-unit-misread.md) now refuses it.
- **Cost:** These headings need `--price-unit`, and so do `PRICE PER KWH (P)` and `GBP price per kWh (p)`, which were read
  correctly.
