# A month could close while an older backlog was outstanding

A model tester of the operator's tools found it by reading. A test of the store reproduced it; it was not run on real
processes.

**Cause.** Closing saw only the readings that were missing before a site's newest run. A second outage or a restart hid
the first gap, if that was under 1% of the month.

**Fix.** Every run that lacks the start of its boot counts as a backlog. The unsent end of an earlier boot still looks
like a stopped controller, so only the limit of 1% covers it.

**Test.** `TestExtentShowsAnOutstandingBacklog`, `TestGapsThatKeepAMonthFromClosing`.

**Cost.** A month in which a spool lost readings for good needs `--allow-incomplete`.
