# A voter led while it copied the telemetry store

ID: members-7

- **Found by** a model tester. After a restart of the leader, all reads of readings timed out.
- **Cause.** The control leader answers all reads, but its choice ignored the telemetry log.
- **Fix.** Nodes report whether they have caught up on both logs. A resigning leader prefers such a successor, and a
  leader that lacks the telemetry log resigns once one has been available for 2 s.
- **Test.** `TestVoterThatCopiesTelemetryNeitherLeadsNorServesBackups`. The reproduction passes.
- **Cost.** One more leadership transfer, if an unready voter wins an election.
