# A rolling upgrade from b11ac84 reported a false split

ID: a-m-29

- **Found by** [a rehearsal of the upgrade](../../format-evolution.md).
- **Cause.** Nodes of b11ac84 send status batches of version 2, and later ones version 3. Neither side read the other's.
- **Fix.** A node reads version 2, and answers such a peer in it. Reading alone is not enough, because a node uses only
  batches that echo its own stamp.
- **Tests.** `TestOnlyBatchesOfVersions2And3AreDecoded` and `TestNodeAnswersInVersion2UntilItsPeerIsUpgraded`. On real
  processes, with three voters and 12 sites, a leader of b11ac84 lost all sites before. After the fix, a leader of either
  release kept all of them at each step, and saved an order, a commitment, a reserve and a call. No gateway or fault was tried.
- **Cost.** Version 2 states no progress, so a new leader notices only the silence of an old node, not its lag. An old node
  logs an error for each batch that it gets before its own has arrived.
