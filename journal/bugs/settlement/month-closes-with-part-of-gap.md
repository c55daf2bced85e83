# A gap across a month's end was billed only in part

ID: ops6-3

- **Found by:** a model tester. It is a regression of [the spreading of gaps](gap-energy-sets-demand-peak.md).
- **Symptom:** A controller was paused across the end of a month. 30% of the revenue was in neither month, and closing
  froze that.
- **Cause:** The future readings of a running interval counted as missing. The cache then kept that share, because it
  assumed that no reading of the next month changes an ended one. The cache of carryovers assumed the same.
- **Fix:** Future readings do not count. A result states up to which time it depends on usage, and both caches check
  that time. Closing waits for the last interval of a gap with over 5 s of the rated power.
- **Failed attempt:** Waiting for every gap delayed the closing after a mere drop of power at midnight.
- **Tests:** `TestShareOfAGapFollowsTheReadingsOfTheNextMonth`, `TestBacklogOfTheNextMonthChangesTheShareOfAGap`.
- **Cost:** Such a month closes up to 5 minutes later. A site whose gap ends over 15 hours after the month's end in UTC
  is computed again at each refresh of that month. A closing within the first 5 minutes freezes the share of a smaller
  gap as it is then.
