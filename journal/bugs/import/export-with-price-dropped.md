# An export column with a price in its heading was dropped

ID: fixes16-3

- **Found by:** A model tester, with `zephra bill`.
- **Symptom:** `Export @ 0.08 EUR` and `Export kWh @ $0.08/kWh` were ignored, so the bill was 7200 for 5760.
- **Cause:** `isCertainlyUnrelated` took any currency or other unit as proof, except in a list of known forms.
  [Two earlier fixes](export-with-percent-dropped.md) only extended that list.
- **Fix:** An export or generation column is ignored only if `namesOnlyOtherQuantity` finds no unit of power or energy, no
  number and no unknown word in it. Otherwise it is refused by name. The same holds for an import with `@` or `at`.
  The check only adds refusals, so no file is read differently.
- **Test:** The new cases of `TestColumnThatIsNoMeteredFlowIsIgnoredOrRefused` failed without the fix. The tester's script
  passes with it.
- **Cost:** A file with a column such as `Estimated export revenue` needs `--load-column`.
