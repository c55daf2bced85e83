# A call suspends a sale beside a larger purchase (core17-5, open)

- **Found by** a model tester. With schedules of 200 kW and -300 kW in one scope, a call of 100 kW suspended both. The manual
  says that trades that discharge continue. Settlement shows the sale as displaced.
- **Cause.** `FindDisplacer` judges the schedules of a scope by their sum, and so does the checker.
- **Attempt, not kept.** Displacing only the schedules that charge passed the test and the tester's script on real processes.
  But it takes the trader's imbalance from 100 kW to 300 kW, and turns a sale that was bought back into a real discharge, for
  which admission set no energy aside. The checker would have had to change with it.
- **Test.** `TestKnownIssueCallSuspendsASaleBesideALargerPurchase` is expected to fail.
