# A second restore makes a recovered raise permanent (ops12-1)

- **Found by** a model tester. A backup held a raise that only the site had reported to an earlier recovery. It was
  restored after that raise's end, and the site kept 70% for good.
- **Cause.** The adoption replaced the saved `RecoveredRaise` with the site's report, which was empty.
- **Fix.** The saved end stays unless the site reports another. The reserve that the site reports is the lower bound.
- **Cost.** None.
- **Test.** `TestSecondRecoveryEndsARecoveredRaise`. The tester's script passes on real processes.
