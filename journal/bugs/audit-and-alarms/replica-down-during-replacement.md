# `replica_down` ignored a dead voter once its replacement was requested

- **Found by** a review, and confirmed by the test below.
- **Cause.** The alarm skipped leaving members, although one votes until the new node has joined.
- **Fix.** It skips only learners.
- **Test.** `TestDeadVoterIsReportedUntilItsReplacementHasJoined`.
- **Cost.** The alarm lasts until the replacement has finished.
- **Rerun.** A model tester later reported a wrong alarm after `cluster replace`, and its script was lost. On real
  processes with this fix, the alarm of a dead voter was raised once, lasted through the replacement, and then cleared.
