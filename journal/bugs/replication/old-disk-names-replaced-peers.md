# A voter whose old disk named only replaced peers never caught up

ID: core-8

- **Found by** a model tester, who replaced both peers of a voter and started it with a disk from before.
- **Cause.** A recovery asked only the members on the disk, and dropped the leader's messages meanwhile.
- **Fix.** It also asks the last unknown node that sent it a message, whose response holds the current members. This needs
  no edit of `node.yaml`.
- **Test.** `TestOldDiskWhosePeersWereAllReplacedCatchesUp`. The reproduction passes.
- **Cost.** None.
