# A price in a subunit was read as whole currency

ID: fixes10a-7

- **Found by:** a model tester, on real processes. It was a regression of the fix that takes no names for subunits.
- **Symptom:** `Price per kWh (p) inc VAT` was saved 100 times too high, and `Price (mill per kWh)` 1,000 times.
- **Cause:** Outside a few positions, the word or letter was silently taken for a name.
- **Fix:** More positions count as a unit. A word or letter that is neither in such a position nor in a recognized name is
  refused.
- **Test:** `TestPriceInASubunitIsConvertedOrRefused` failed without the fix.
- **Rejected or left:** Converting every such word again would divide `General Mills price per kWh` by 1,000.
- **Cost:** Such a heading needs `--price-unit`.
