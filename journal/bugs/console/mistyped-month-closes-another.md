# A mistyped month offered to close the previous one

ID: console-9

- **Found by:** a model tester, in Chromium on the demo.
- **Symptom:** After `2027-6`, Close month proposed the month that was shown before.
- **Cause:** The form used the page's month, which follows only valid input.
- **Fix:** It uses the field, and refuses an invalid one.
- **Test:** `TestMistypedMonthIsNotClosed`.
- **Cost:** None.
