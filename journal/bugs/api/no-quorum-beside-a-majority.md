# A request that timed out was refused as `no_quorum` beside a majority

- **Found:** An independent tester (a model) got `timeout`, `overloaded` and `no_quorum` for reserve changes of 10,400 sites, in a regional cut on starved cores. The reasons were not kept.
- **Cause:** The first two codes are true of a late center. A node repeats an attempt that loses its connection or is canceled at the leader, and at the deadline it returned that attempt's code, which is `no_quorum`.
  That path is from the code. The tester's run was not reproduced.
- **Fix:** A node that has a quorum at the deadline answers `timeout`, with the last attempt's reason and outcome.
- **Test:** `TestRequestThatTimesOutBesideAQuorumIsNotRefusedAsNoQuorum`.
- **Cost:** None. A node that has heard no leader for 1.5 s still answers `no_quorum`, because it cannot tell a late majority from a lost one.
