# Rows by site are `complete` beside a call while other readings are missing (open)

ID: final21-4

- **Found by:** a model tester, on real processes.
- **Symptom:** A call ran beside a fleet schedule, and one region was cut off. At a site in contact, the schedule's `complete` row went
  from 40 to 296 Wh with the backlog, and the call's from 572 to 315 Wh.
- **Cause:** The call takes its energy first, from all sites. `hasCoupledLine` requires one of the two trades to be regional.
- **Attempt, reverted:** Coupling a call with every other trade passed the tester's case. But
  `TestSettlementMatchesTheBatteriesAndStaysClosed` requires that only the silent sites' rows of a call are `incomplete`.
- **Test:** `TestKnownIssueRowBySiteIsCompleteBesideACallWhileReadingsAreMissing`.
