# Waiting lowerings refused a raise

- **Found by** an independent tester (a model). While 1,100 lowerings waited for their contact check, a temporary raise was
  refused as `overloaded`.
- **Cause.** The leader accepts 1,000 undecided changes, and exempted only stops and trades.
- **Fix.** Temporary raises, changes of reserves that lower none, limits and credentials have room for 500 more.
- **Test.** `TestWaitingLoweringsRefuseNoRaise`.
- **Cost.** At that bound, the leader classifies each change of reserves under its lock.
