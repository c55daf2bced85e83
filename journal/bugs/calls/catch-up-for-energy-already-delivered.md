# A call catches up for energy that it already has

- **Found by** `minute` seed 163, as [traced](../../failing-seeds.md#the-default-seeds-with-separate-streams). Not run on real processes.
- **How it showed.** After a change of the leader, a call ran 8% above its power, although the fleet had made up its earlier lack.
- **Cause.** A correction may not exceed the samples' shortfall, and that was counted anew from each checkpoint and each change of the active calls.
- **Fix.** The count starts at what the calls' saved runs lack, and a correction goes first to the calls that lack energy. That is safe only since
  [a refuted import is not credited](refuted-import-counts-as-delivery.md).
- **Test.** `TestNewLeaderEndsACatchUpForALackBeforeItsCheckpoint`.
