# Ordinary schedules were refused

ID: fixes10a-6

- **Found by:** a model tester, on real processes. It was a regression of the checks of statuses and unknown conventions.
- **Symptom:** `kW (+ gen / - load)`, `Only hours with volume > 0`, a `Result` column of amounts, or a rejected row of 0 kW.
- **Cause:** Every sign beside unknown words, and every unknown status, counted as ambiguous.
- **Fix:** Whole phrases that cannot change a sale are exempt, as are rows of 0 kW, amounts, Australian states, and partial
  awards beside the awarded power.
- **Test:** `TestHarmlessTitlesAndHeadingsChangeNoSale` and `TestStatusIsIgnoredOnlyIfItCannotChangeASale` failed without
  the fix.
- **Rejected or left:** Exempting `(negative values not used)` anywhere accepted unsigned purchases.
- **Cost:** Ambiguous words, such as `Turn-down kW` or `kW (+ out / - in)`, and other unknown phrases stay refused by name.
