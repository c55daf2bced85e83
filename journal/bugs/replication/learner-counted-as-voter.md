# A learner counted toward majorities of clocks and contacts

ID: core-2

- **Found by** a model tester. With a replacement pending, two voters of three restarted, elected a leader, and saved
  nothing.
- **Cause.** The status exchange got all members as voters, so two clocks of four were no majority. `IsMajorityStopped`,
  the isolation check and the search for a diverged voter counted in the same way, which a review had suspected.
- **Fix.** The exchange knows voters and learners. Learners still get batches, and still hold back the cluster version.
- **Test.** `TestLearnerCountsTowardNoMajority`, `TestTwoVotersRestartWhileReplacementOfThirdIsPending`. The
  reproduction passes.
- **Cost.** None.
