# A site that was added after a closing earned nothing until its local month ended

ID: fixes7b-5

- **Found by:** a model tester.
- **Symptom:** Of 2,001 Wh sold just after January was closed, the months showed 0 and 1,196 Wh.
- **Cause:** February started in the new site's time zone, hours after the closing.
- **Fix:** The month of a site that the previous closed month lacks starts in UTC, which precedes every closing.
- **Test:** `TestMonthOfASiteThatTheClosedMonthLacksStartsInUTC`.
- **Cost:** None. A month that was closed without a list of time zones keeps the earlier rule.
