# A restarted controller gets the power that its predecessor stated (open)

ID: seed-3124

- **Found by** `minute` seed 3124. A restarted site charged at 28 MW for 60 ms, although the leader counted it at zero. A call
  took that for 0.2 s without power, and caught up at 2% more for 11 s.
- **Cause.** The leader saves a silent site's statement as its setpoints, and does not do so again while that envelope seems to be
  in flight. The status of a new controller has no version, so it looks like that. Its first lease then carries the old power,
  until the next round.
- **Failed attempts.** Both passed the test. Restating for every site that has applied no envelope also repeated the envelopes of
  new sites. Restating only for a new boot sends an envelope with the old boot's anchor. The controller cannot acknowledge that,
  so it can [become overdue and wait seconds for its lease](restarted-controller-waits-for-its-lease.md), which is worse.
- **Test.** `TestKnownIssueRestartedControllerGetsThePowerThatItsPredecessorStated`.
