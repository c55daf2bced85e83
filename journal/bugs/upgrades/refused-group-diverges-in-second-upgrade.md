# A refusal of cluster version 5 replays differently from aedc7887

- **Found by** an independent tester (a model), by reading the changes since aedc7887.
- **How it showed.** a6bdb883 refuses an order for `north/feeder-7`. All voters then run aedc7887, and one is upgraded again before the
  next checkpoint. The voters log `replicas have diverged`, which breaks R4.
- **Cause.** At version 5, `FindScope` saves the reason of a6bdb883 again, `region "..." does not exist`. aedc7887 replays the same
  entry with `group "..." does not exist`. No text agrees with both releases.
- **Test.** `tests/cases/refused-group-diverges-in-second-upgrade`.
- **Open.** The two releases stored different states for the same entry, and the entry does not show which applied it. The upgrade steps ask for 15 minutes on aedc7887, after which a checkpoint covers it.
