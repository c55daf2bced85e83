# A step back during an upgrade lost a running order's energy

ID: fixes7b-4

- **Found by:** a model tester.
- **Symptom:** An order of 4,000 Wh was settled with 1,604 Wh, as `complete`.
- **Cause:** Steps are counted only from cluster version 4, so the stored line seemed to hold both runs.
- **Fix:** A line stores the number of its last run, which version 3 also determines.
- **Rejected:** Using that number as the pass would add a run twice to a line of an earlier release.
- **Tests:** `TestOrderIsSettledInBothPassesDuringAnUpgrade`, `TestLineOfAnEarlierReleaseGetsNoRunAgain`.
- **Cost:** A field in each line of an order or a call, which 3c86fe0 ignores.
- **Open:** Before version 4, a line that an earlier release stored gets no further run, and the state drops the
  repeated time of a signal (`TestKnownIssueSignalInRepeatedTimeIsNotSettledDuringAnUpgrade`), as older voters must hold
  the same state.
