# A raise for next week keeps a floor that it does not need yet (ops12-2, 5, 6 and 7)

- **Found by** a model tester, in four ways: `reserve set` lowered nothing; a raise started while an ended one awaited a
  silent site; a slow site's raise was cancelled; and a restore followed the end of a lost raise of the same level.
- **Cause.** Unless `HoldsEndedRaise` was set, a site kept its reserve up to the highest target of any open raise. Only the
  end of a raise set it, and only if that claimed more at rated power than the others.
- **Fix.** `markEndedRaiseHeld` sets it wherever an ended raise may explain the reserve. That is safe, because the leader
  then keeps what the open raises need at the site's real power. A lower regular reserve that no raise has added to keeps
  only what they claim.
- **Cost.** The end of any raise can return a site to what its other raises need by then.
- **Tests.** `round/later_raise_test.go`. Two of them first passed without the fix: one site was not slow enough, and a
  clock step was held. The tester's four scripts pass on real processes.
