# A revision of the rules stops the voters that lack it (fixes13a-2)

- **Found by** a model tester. The first upgraded leader of a version 4 cluster named a revision in its entries, and the
  other voters exited.
- **Cause.** That revision was a second gate beside the cluster version, and waited for no voter (R4).
- **Fix.** The revision is deleted. Its rules are cluster version 5, which waits for every voter.
- **Cost.** None. An upgrade from 3c86fe0 goes from version 3 to 5.
- **Test.** `TestVersion4ClusterGetsNoNewerEntry`. The tester's script passes on real processes.
