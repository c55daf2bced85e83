# A slow disk delayed orders after each election

ID: members-10

- **Found by** a model tester. An order took 0.7 s after a leader with a slow disk had resigned.
- **Cause.** The first guess was that the new leader sends nothing until its first entry is acknowledged. It does repeat
  its append at each heartbeat, with the newer entries. But each starts at the same index, and the library ignores an
  append that starts below the commit index.
- **Fix.** The follower cuts the committed entries off such an append.
- **Test.** `TestResignedLeaderAppliesWithoutWaitingForItsSlowDisk`. The reproduction passes.
- **Cost.** None. Until that disk has finished one or two writes, an entry can still wait up to 100 ms for the next
  heartbeat.
