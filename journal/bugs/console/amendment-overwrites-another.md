# An amendment overwrote one that its sender had not seen

ID: console-10

- **Found by:** a model tester, in Chromium on the demo.
- **Symptom:** A schedule that was amended while the dialog was open lost that amendment.
- **Cause:** An amendment had no precondition.
- **Fix:** The console sends the version that it showed as `replaces_version`, and the log refuses any other. Before
  cluster version 4 the API checks it instead, just before the entry.
- **Test:** `TestAmendmentDoesNotOverwriteAnUnseenOne`.
- **Rejected or left:** Checking it only in the leader's admission needs no field in the log. But a request that loses a
  race is admitted again from the log, and would have lost its precondition in exactly that case.
- **Cost:** One optional field. A leader that still runs 3c86fe0 refuses the field, so a new console cannot amend until
  the leader is upgraded.
