# A rolling upgrade from b11ac84 reports a false split (open)

- **Found by** [a rehearsal of the upgrade](../format-evolution.md).
- **Cause.** Nodes of b11ac84 send status batches of version 2, and later ones version 3. Neither side reads the
  other's.
- **Not attempted.** A fix needs both directions of the old exchange, only for programs of that release. The joint
  restart in the changelog avoids it, and [tools-12](tools-12-upgraded-leader-saves-nothing.md) removed the hang.
- **Test.** `TestKnownIssueBatchOfVersion2IsDecoded` is expected to fail.
