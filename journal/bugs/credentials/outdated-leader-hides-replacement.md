# A leader that lacks the replacement of the authority hides it

- **Found by** an independent tester (a model).
- **How it showed.** In `switching`, a voter from an earlier copy of the cluster directory joins and becomes the leader. `authority status`
  shows "generation 0, original" and no pending site. `authority replace`, which the manual prescribes for that voter, is refused until
  another voter leads. A voter that returns with an earlier `node.pem` has the same effect.
- **Cause.** `Distributor.CheckNodes` and `getAuthority` took the leader's own step for the cluster's.
- **Test.** `tests/cases/outdated-leader-hides-replacement`, `TestOutdatedLeaderAcceptsThePhaseOfTheOtherNodes`.
- **Fix.** The cluster's step is the latest that a voter reports. A gateway's report does not count, because its key could then skip the wait for the nodes.
