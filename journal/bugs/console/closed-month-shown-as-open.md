# A closed month was shown as open for 26 s

ID: console-8

- **Found by:** a model tester, in Chromium on the demo.
- **Symptom:** The Settlement page said Open after the dialog had said Enforced.
- **Cause:** The report is read every 30 s, and a change refreshed nothing.
- **Fix:** Every read of the page is repeated when a change reaches a new state, and when its dialog closes.
- **Test:** `TestMonthClosesOnceItHasEndedInEveryTimeZone`.
- **Cost:** A few reads after each change.
