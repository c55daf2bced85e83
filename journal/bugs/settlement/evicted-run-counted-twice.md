# Readings of an evicted run were counted twice (also n-z 24)

ID: a-m-14

- **Found:** The documents admitted it. The new test confirms it, also for a late backlog between evicted runs.
- **Cause:** Beyond 1,024 runs the store forgot that their energy was in the totals.
- **Fix:** It remembers, for each epoch, the registers below which all energy is counted. Keeping every run was dropped,
  because a site could then slow down every voter.
- **Tests:** `TestReadingsOfEvictedRunsAddNoEnergyAgain`.
- **Cost:** One more entry in such a site's state, in the old layout. The repeated raw reading is still listed twice.
  The fix starts at cluster version 4.
- **Failed attempt:** The listing dropped a reading that followed itself. That passed
  `TestKnownIssueReadingOfAnEvictedRunIsListedTwice`, but not a repetition that was dated a minute later. `zephra verify` also
  finds duplicates through that listing, so it would no longer see a store that saves readings twice. It was not kept.
- **Second fix:** The listing of a site with an evicted run now has only the first copy of each reading, also across pages if
  the copies are dated within 10 minutes. Other sites are listed as stored, so the history checker still sees a store that
  saves readings twice. `TestReadingOfAnEvictedRunIsListedOnce` shows it. The site's count of readings includes the copy.
