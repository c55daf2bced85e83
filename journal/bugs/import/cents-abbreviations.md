# Two abbreviations of cents were misread

ID: clients6

A model tester saw `lmp ct $/MWh` read as cents, and `ppkWh` as pounds.

**Cause.** The fix of fixes4-1 skipped the rule that an abbreviation counts only per kWh, and `pp` was unknown.

**Fix.** All abbreviations follow that rule.

**Test.** New rows of `TestPriceInASubunitIsConvertedOrRefused` failed without the fix.

**Cost.** None.
