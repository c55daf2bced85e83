# A title that only mentioned an end moved a sale

ID: clients6-6

A model tester found that `Bidding period ends at noon` moved a sale an hour earlier. 3c86fe0 ignored titles.

**Cause.** Two earlier fixes sorted each title into "ends" or "harmless", so every mistake was silent.

**Fix.** A title that is neither a statement about the times nor a date is refused.

**Test.** `TestTitleThatMentionsAnEndIsUnderstoodOrRefused` failed without the fix.

**Cost.** Such a file needs a time column named `Start` or `End`.
