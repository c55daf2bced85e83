# Pence were read as pounds

ID: clients3-9

A model tester of the connectors found that `GBp/kWh` and `Price per kWh (p)` were 100 times too high.

**Cause.** `GBp` was compared in lower case, and a letter counted only before a slash.

**Fix.** These forms, `GBX` and `USc` are cents.

**Test.** `TestPriceInASubunitIsConvertedOrRefused` failed without the fix. The tester's script passes.

**Cost.** It cost nothing measurable.
