# A pending addition delayed the takeover of a lost node's sites

ID: members-8

- **Found by** a model tester. An order was missed for 5 s after `cluster add`.
- **Cause.** The placement counted the learner too, as in [core-2](learner-counted-as-voter.md).
- **Fix.** It gets only the voters. A learner reports to them as a gateway does.
- **Test.** `TestPlacementCountsOnlyVoters`. The reproduction passes.
- **Cost.** None.
