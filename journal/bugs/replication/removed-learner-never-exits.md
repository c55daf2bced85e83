# A joining node that missed its removal never exited

ID: ops9-5

- **Found by:** a model tester, who cut it off for 5 s while the addition was cancelled.
- **Cause:** Voters answer any message of a removed node with the membership. A learner never campaigns, so it sent none.
- **Fix:** A learner without a leader asks the voters for their term.
- **Test:** `TestLearnerLearnsOfARemovalThatItMissed`.
- **Cost:** One message to each voter in each heartbeat interval, while a learner has no leader.
