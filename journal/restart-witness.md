# Proving that a restarted voter's disk is current

## Problem

Every start ran the recovery of [replica-restart.md](replica-restart.md), which needs both peers of a three-voter
cluster and forces an election. With one voter down, a 2 s restart of another stopped the service until the third returned.

## What the witness holds

| Option | Result |
| --- | --- |
| A marker written at a clean stop (reasoned only) | Does not cover SIGKILL. |
| The state after the last fsync (reasoned only) | A crash between the fsync and the witness makes an intact disk look different. |
| A write counter in the log (reasoned only) | A new stored format, and two branches of one disk can have the same count. |
| The states before and after the write in progress (chosen) | Term, vote and last entry identify a log. Either state is safe, because the write was not yet acknowledged. |

Three further rules each have a mutant. A voter that is still recovering stores no witness. The witness keeps the fence
term, which the disk does not record. It also keeps the term in memory: with asynchronous writes, the library wins an
election on the votes of the other two before its own term is saved. After a crash it could lead that term again.
The recovery at every start had hidden this. `TestWitnessKeepsTermThatWasWonButNotSaved` shows such a win.

## Where it is

The file is named after the cluster and the node, not the data directory: otherwise two copies of a disk would each have
a matching witness. It is on a tmpfs, and holds the kernel's boot ID.

A witness cannot see that its voter has run on another host in between. Two things narrow that case. The witness expires
five minutes after its process, and a voter starts a recovery when a heartbeat names a commit index beyond its log.
A voter that returns to its first host and disk within five minutes, while the leader is down, is not covered.

## Results

- `scenarios/small/second-restart.yaml`, one run: with one voter down, each of two 2 s restarts delayed an order by at
  most 2.6 s. The follower's later restart kept the term.
- Under systemd 252 in a container, with the shipped unit: `restart` and SIGKILL kept the term, and `stop` and `start`
  with the third voter down restored the quorum. After the witness files were deleted, the same steps left no quorum.
- 10,000 seeds of `TestRandomFaults`, 5,000 with membership changes and 2 × 2,500 with frequent process restarts pass.
- The simulation needs up to about 1,200 seeds to detect a witness that matches any disk, because the heartbeat rule
  repairs most such starts. For the same reason the older mutant that trusts every disk now removes that rule too.
