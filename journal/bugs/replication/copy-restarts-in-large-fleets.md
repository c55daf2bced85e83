# The copy to a new voter never ended in a very large fleet

ID: a-m-10

- **Found by** a calculation in [backup-speed.md](../../backup-speed.md), for over 50,000 sites. The replica's simulation
  confirmed the mechanism at a small limit.
- **Cause.** The leader kept at most 2 GiB of log for a follower that was copying the store, because a restart read the
  whole log into memory.
- **Fix.** A start keeps no data of the entries that the checkpoint contains. The leader keeps the log after a running
  snapshot, and that backlog while the follower catches up. It cancels a copy whose log exceeds 2 GiB plus a quarter of the
  bytes sent, so that a slow link cannot fill its disk. By calculation, 100,000 sites need 3%.
- **Tests.** `TestLogAfterRunningSnapshotIsKeptAtAnySize` failed without the fix. Also
  `TestBacklogOfAFinishedSnapshotIsKeptUntilItGrows`, `TestTransferThatTheLogOutgrowsIsCancelled` and
  `TestRestartedVotersServeAFollowerFromEntriesThatTheyDidNotLoad`. No fleet of that size was run.
- **Cost.** The leader's disk holds that log, and a restart still reads it once.
