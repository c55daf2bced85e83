# A restore drops a regular reserve that has the level of a saved raise (ops12-4)

- **Found by** a model tester. After a backup during a raise to 70%, `reserve set 70%` made that level regular. A restore
  returned the site to 10%, and an order sold the charge.
- **Cause.** Without a raise, an envelope stated no regular reserve. That report is also the one of a controller of an
  earlier release during a raise, so the adoption took the level for the saved raise's.
- **Fix.** Every envelope states its regular reserve. The adoption already kept that.
- **Regression (fixes13a-1).** It first did so only from the fleet's first raise on, which missed a raise that only a site had
  reported. A second restore then dropped the reserve: `TestSecondRecoveryKeepsARegularReserveThatReplacedARecoveredRaise`.
- **Cost.** One more integer in each envelope with floors.
- **Test.** `TestRecoveryKeepsARegularReserveAtTheLevelOfASavedRaise`. The tester's script passes on real processes.
- **Still open.** A controller of an earlier release cannot report the difference. Keeping the level for all of them would
  make every running raise permanent at each restore. `TestKnownIssueEarlierControllerLosesARegularReserveAtTheLevelOfARaise`
  is expected to fail.
