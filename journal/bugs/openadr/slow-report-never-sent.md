# A report is never sent if polls are over a minute apart and its lookup is slow

Found by an independent tester (a model). With `poll_seconds` of 65 and a server that answers `/reports` after 3 s, each poll
looked the reports up again. None was sent, and no alarm rose. aedc7887 sends it.

A poll leaves a lookup of over 2 s to the next poll, whose `resumeReports` discards it because it is over 60 s old.

Open. Shown by `tests/cases/openadr-slow-report-never-sent`.
