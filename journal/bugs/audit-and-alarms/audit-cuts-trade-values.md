# The audit log cut a trade's values without a mark

- **Found:** By an independent tester (a model), on real processes. A record had 10 of an award's 24 powers, and ended
  inside a number.
- **Cause:** Every text was cut after 1,000 characters.
- **Fix:** The values of a saved change continue in further records of 3,000 bytes. Any other text is cut after a whole
  value, and marked.
- **Test:** `TestRecordsOfASavedChangeHoldAllOfItsValues`, `TestShortenedTextEndsWithAWholeValueAndAMark`.
- **Cost:** A long trade has several records with one key.
