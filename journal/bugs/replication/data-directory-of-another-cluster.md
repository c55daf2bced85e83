# A voter accepted the data directory of another cluster

- **Found by** a model tester. The voter looked ready, never caught up, and blocked elections after a reboot.
- **Cause.** The logs hold no cluster ID, and the node IDs matched.
- **Fix.** An empty file `cluster-id-ID` marks the directory when it is issued, or at its next start. A voter with
  another ID exits and names both. The ID is in the name, so damaged contents cannot keep a voter from starting.
- **Test.** `TestDataDirectoryOfAnotherClusterIsRefused`.
- **Cost.** One more file. A directory that only an earlier release has used has no mark, and is still accepted.
