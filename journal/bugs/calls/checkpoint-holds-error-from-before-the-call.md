# A new leader charges a call with an error from before its start

- **Found by** `minute` seed 163, after it was redrawn. Not run on real processes.
- **How it showed.** After a change of the leader, a call ran 50 to 68% above its power, for energy that it had.
- **Cause.** A checkpoint holds a silent site's register as its statement continues it. If the site had left that statement before the call, the leader drops the
  difference on its return. But the checkpoint kept it for up to 30 s, and a new leader took it for an error of the call's samples.
- **Fix.** The leader saves a new checkpoint once those differences exceed 2 s of the calls' power.
- **Test.** `TestNewLeaderChargesACallWithNoErrorFromBeforeItsStart`.
- **Cost.** A further checkpoint in that case.
- **A site that returned only to the new leader** still did that, as in `minute` seed 53793. The new leader now counts it from the start of the calls, by its
  saved statement ([call-periods](../../call-periods.md)). Test: `TestSiteThatReturnsToANewLeaderChargesACallWithNoEarlierError`.
