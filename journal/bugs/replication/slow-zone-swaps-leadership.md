# The two voters of a slow zone swapped the leadership without end

- **Found by** an independent tester (a model). With five voters in three zones, the leader's zone became 400 ms away.
  There were 80 elections in 42 s, no order was saved, and every site entered fallback.
- **Cause.** A slow node resigns every 100 ms. Just after an election only the voter of its own zone had acknowledged an
  entry, so the selection found no ready successor and fell back to that voter, which was slow too. The telemetry log took
  every voter as ready, and a leader with a lagging disk used the same fallback.
- **Fix.** A leader that is only slow, or whose disk lags, hands over only to a ready voter, in both logs. One that stops,
  stalls or is removed takes another voter only if no ready one is active. A draining voter campaigns last, so it seldom
  wins after the crash of a leader elsewhere.
- **Tests.** `TestUnreadyVotersHandOverToAReadyOne` and `TestLeaderWithSlowDiskWaitsForAReadySuccessor`.
- **Cost.** A slow leader stays for one more round trip, or for as long as no voter is ready.
