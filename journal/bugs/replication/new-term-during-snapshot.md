# A new term could restart the copy of the telemetry store

- **Found by** a model tester's reading, and confirmed in the replica's simulation.
- **Cause.** After a new term, the library names a newer snapshot while the transfer of the old one continues.
  Compaction kept only the entries after the newer one.
- **Fix.** It keeps the entries after what the follower has acknowledged, within the same limit.
- **Test.** `TestLogAfterRunningSnapshotSurvivesNewTerm`.
- **Cost.** During a copy, the leader also keeps the entries from its last compaction up to the snapshot. A different
  leader still starts the copy again.
