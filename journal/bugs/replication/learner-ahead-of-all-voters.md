# A learner that was ahead of all voters blocked every election

ID: a-m-16

- **Found by** a review of [membership changes](../../membership-changes.md). A scripted simulation confirmed it; it was not
  run on real processes, where the window is one disk write.
- **Symptom.** During a promotion, a new leader's first entry reaches only the learner, and that leader's host reboots.
- **Cause.** The learner's log became the vote floor, but the learner did not know of its promotion and could not campaign.
- **Fix.** A learner's log counts only once its promotion is known to be committed. That is safe, because a leader of two
  voters sends no later proposal without that commit index. Recovery requests carry the committed membership and its term,
  so the learner can apply its promotion without a leader.
- **Test.** `TestLearnerAheadOfAllVotersDoesNotBlockElection`, with the promotion committed and not. 2,400 seeds of
  `TestRandomFaults` and 1,200 with membership changes pass.
- **Cost.** An optional field in the stored membership.
