# A replacement stopped for good at four voters

ID: members-2

- **Found by** a model tester. The replaced voter died and the new one rebooted, just as the new one was promoted.
- **Cause.** Among four voters, a recovery needed all three peers, to cover the preceding membership too.
- **Fix.** A membership names the learner that it promotes. That node had no vote before, so two peers suffice for it.
- **Rejected.** Always removing the old voter first makes two voters the normal case of every replacement.
- **Test.** `TestPromotedVoterRecoversWithoutReplacedVoter`. The reproduction passes.
- **Cost.** An optional field in the stored membership. Without it, the stricter rule applies.
