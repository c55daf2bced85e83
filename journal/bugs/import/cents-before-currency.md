# `ct €/kWh` was read as euros

ID: fixes4-1

A model tester of the fixes found that such prices were 100 times too high.

**Cause.** The fix of clients3-8 ignored `ct` beside any whole currency.

**Fix.** `ct` in lower case directly before a currency is cents.

**Test.** `TestPriceInASubunitIsConvertedOrRefused` failed without the fix.

**Cost.** It cost nothing measurable.
