# Votes split repeatedly between distant voters

ID: n-z-13

- **Found by** a run with voters 200 ms apart, recorded in [step-lapses.md](../../step-lapses.md).
- **Cause.** Campaigns started 40 ms apart and repeated after 150 ms, both less than a message's delay.
- **Fix.** That of [members-3](slow-disk-prevents-election.md), which also has the cost: a candidate waits for its
  votes, and simultaneous pre-candidates defer to one of them.
- **Test.** `TestElectionOnSlowNetwork`: all 40 seeds have a serving leader within 3 s of a crash, and
  `TestElectionAfterAPauseOfAllDistantVoters` within 3 s of a pause (at most 2.5 s in 200 seeds). On real processes 200 ms apart,
  three pauses of all voters for 5 s each needed one vote, and the leader served after 1.2 to 1.3 s.
