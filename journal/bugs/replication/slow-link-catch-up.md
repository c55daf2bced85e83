# A returning voter caught up slowly on a slow link

- **Found by** a model tester. With 8 Mbit/s and 59 MB to copy, a voter needed 102 s and received 98 MB. Its control log
  did not advance for 75 s.
- **Cause.** The Raft library repeats its first append, of up to 1 MiB, for each heartbeat response. The heartbeats that
  had queued behind that append were answered together, and before its acknowledgement, which waits for the disk.
- **Fix.** A large append that only repeats the previous probe is sent without its entries.
- **Rejected.** Sending every large probe empty needs no state, but a follower with a slow disk
  [depends on those entries](slow-disk-after-new-leader.md).
- **Test.** `TestFollowerOnSlowLinkReceivesEachEntryOnce`. The same run on real processes took 60 s and 58 MB.
- **Cost.** One more round trip if a large probe is lost.
- **Not reproduced.** A replacement at the same address, on the same link, was reported not to finish. Before this fix it
  finished in 55 s, the time to copy its 52 MB (one run).
