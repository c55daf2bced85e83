# `replica_down` ignored a dead voter once its replacement was requested

- **Found by** a review, and confirmed by the test below.
- **Cause.** The alarm skipped leaving members, although one votes until the new node has joined.
- **Fix.** It skips only learners.
- **Test.** `TestDeadVoterIsReportedUntilItsReplacementHasJoined`.
- **Cost.** The alarm lasts until the replacement has finished.
