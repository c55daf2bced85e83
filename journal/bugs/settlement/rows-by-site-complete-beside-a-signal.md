# Rows by site are `complete` beside a signal while other readings are missing (open)

ID: final22-3

- **Found by:** a model tester, on real processes.
- **Symptom:** A fleet signal ran beside a fleet schedule, and one region was cut off. At a site in contact, the schedule's
  `complete` row went from 541 to 296 Wh with the backlog, and the signal's from 51 to 296 Wh (SET3).
- **Cause:** `divideAmongTrades` takes a shortfall from the signal first. `hasCoupledLine` couples no two fleet trades. 9a195b37 has it too.
- **Attempt:** None.
- **Test:** `TestKnownIssueRowBySiteIsCompleteBesideASignalWhileReadingsAreMissing`.
