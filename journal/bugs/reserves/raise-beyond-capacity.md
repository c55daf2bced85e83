# A raise to 80 MWh instead of 80% gave no warning

ID: console-15

- **Found by:** a model tester, in Chromium on the demo.
- **Symptom:** The site went to 99% and lost its share.
- **Cause:** The confirmation compared the amount with nothing.
- **Fix:** It warns of an amount above the mean capacity of the scope.
- **Test:** `TestRaiseWarnsOfAnExcessAndOfSitesThatItMisses`.
- **Cost:** None.
