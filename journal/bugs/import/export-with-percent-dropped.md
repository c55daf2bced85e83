# An export column with a percentage or a price in brackets was dropped

ID: fixes14b-5

- **Found by:** A model tester, with `zephra bill`. The remainder of [an earlier bug](export-column-dropped.md).
- **Symptom:** `Export (70% cap)` was left out of the load, which was billed at 7200 instead of 5760.
- **Cause:** `%` or a currency anywhere in a name counted as its unit.
- **Fix:** In brackets with a digit they do not, so the column is refused by name.
- **Test:** `TestColumnThatIsNoMeteredFlowIsIgnoredOrRefused` failed without the fix. The tester's script passes with it.
- **Cost:** Such a file needs `--load-column` and `--export-column`.
- **Remainder:** A model tester found that `Export 70% cap` and `Export @ $0.08`, without brackets, were still dropped. They are
  now refused by name too. The test's cases for them failed without that.
