# The copy to a new voter never ends in a very large fleet (open)

- **Found by** a calculation in [backup-speed.md](../backup-speed.md), for over 50,000 sites. The replica's simulation
  confirms the mechanism at a small limit.
- **Cause.** The leader keeps at most 2 GiB of log for a follower that is copying the store.
- **Not attempted.** Without the limit, a restart of the leader reads that whole log into memory. A fix needs a log that
  is loaded lazily, or a copy of files.
- **Test.** `TestKnownIssueLogAfterRunningSnapshotIsKeptAtAnySize` is expected to fail.
