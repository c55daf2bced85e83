# A step back led into a month that was closed in a site's time zone

ID: ops6-8

- **Found by:** a model tester.
- **Symptom:** After a step back into the last minute of a closed month in Phoenix, the site's energy earned nothing in
  either month.
- **Cause:** The refusal looked only at the month in UTC, but earnings are frozen by local month.
- **Fix:** It covers the month in every time zone, up to the time of its closing. The state machine reads no time zone
  data, which could differ between voters.
- **Test:** `TestStepIntoAClosedLocalMonthIsRefused`.
- **Cost:** A step to the first 12 hours after a closed month can be refused although no site needs that.
