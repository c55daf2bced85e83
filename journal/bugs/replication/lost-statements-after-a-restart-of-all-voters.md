# Sites that were cut off during a restart of all voters were miscounted

- **Found by** the delivery tests. The fleet was off its order for up to 5 s when the leases of those sites ended.
- **Cause.** Their statements were only in the voters' memory. The new leader dated each site's last report 2.5 s after its
  newest anchor, but that report can be up to 7 s after it.
- **Fix.** If the previous term ended within those 7 s, the leader takes the last report that was due by its last entry.
- **Test.** `TestSitesThatAreCutOffDuringARestartOfAllVotersCountUntilTheirLeasesEnd`. Over 16 seeds the longest miss fell
  from 5.0 s to 2.2 s. On real processes one run missed for 2.9 s before and one for 2.7 s after, which shows no gain.
- **Cost.** None. Saving every status would be exact, at 2,000 records a second in the control log.
- **Left.** A report between the last entry and the crash is dated 2 s early. A cut that starts just before the crash leaves
  no trace in the log: with 2 s between them, the longest miss was 4.2 s before and 3.2 s after
  (`TestKnownIssueSitesThatAreCutOffJustBeforeARestartOfAllVotersAreMiscounted`).
