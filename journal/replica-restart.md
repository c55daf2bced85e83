# Restarting a voter on a disk that may be old

## Problem

go.etcd.io/raft/v3 assumes that a disk keeps what it acknowledged. With an old or empty disk it can panic,
vote twice or apply uncommitted entries. R2 prevents this by raising the term on a set of peers at every
start. R2 had been model-checked without snapshots, asynchronous writes or timers, so the implementation
got its own seeded simulation (`TestRandomFaults`).

## Decisions

**Raft runs during recovery, behind a filter.** R2 is stated as "before running Raft". That would need a
second path for persisting terms, because starting voters must answer each other's fence requests. Instead
the library is created at once, incoming Raft messages are dropped until the fence is complete, and the term
is raised with a `MsgForgetLeader` that carries it. The first idea, a synthetic `MsgAppResp`, fails on an empty
disk: the library refuses responses from nodes outside its (empty) configuration. "Already voted in the fence
term" is kept in memory only, since the next start picks a higher fence term anyway.

**Recovering peers are weaker evidence.** With five voters, R2 accepts any three peers. Suppose an entry is on
A, B and C, and A and B both lose their disks. A may ask B, D and E, none of which has the entry, and those four
then elect a leader without it. The model excludes overlapping rollbacks, but two of five is a minority.

| Option | Result |
| --- | --- |
| Any three peers | Elects a leader without the entry: `TestTwoEmptyDisksWaitForLastCopy` fails. |
| Only recovered peers count (reasoned only) | Deadlock after a power loss of the whole cluster. |
| Recovered peers, or all peers (reasoned only) | No restart after a power loss that destroys one machine. |
| Chosen: also count a recovering peer after 1 s, unless its disk is empty | Passes that test and `TestFourOfFiveVotersRecoverFromPowerLoss`. |

Two *old* disks with the last copy unreachable for over 1 s still lose the entry. That case looks exactly
like a power loss with one machine missing, so it stays a stated assumption.

**The state machine is restored before Raft hears of a snapshot.** Raft cannot undo accepting a snapshot, but
a transfer of many gigabytes can fail halfway. Staging it in a file would double the disk space. A snapshot is
committed state, so restoring it first is safe; the price is that the state can be ahead of the log, and the
driver skips entries that it already contains.

**An unusable store is renamed and treated as empty.** We assumed that `pebble.IsCorruptionError` identifies
one. It is false for a missing table or manifest file, as a test showed, and Pebble does not mark a table of the
wrong size either. By default Pebble also calls `Fatalf` on a bad block. `logstore.Open` handles all of these.

## What the simulation found

The first run had 107 failing tests, nearly all of them among the 300 seeds. There were two defects, both in the new code:

1. A leader withheld snapshots until it had committed an entry of its own term, as a simple way to know that
   its state was not ahead of its commit index. When the majority included a follower that needed the snapshot,
   nothing ever committed. The snapshot now names the higher of the applied index and the loaded checkpoint.
2. A restarted single voter reported `CaughtUp` at index 0 with index 2 saved. With one voter the library answers
   ReadIndex from the commit index without waiting for an entry of the current term, and this code saves the
   commit index lazily. A leader now holds its own reads until that entry is committed.

After the fixes, 20,000 seeds pass (109 s on a shared 32-core machine).

## Can the tests fail?

Each rule was removed in turn, with a build overlay. A panic ends a run, so those rows have no count.

| Removed | Failing seeds of 300 | Failing scripted test |
| --- | ---: | --- |
| Peers persist the fence term | 82 | `TestFailoverTime` |
| Vote floor | 30 | `TestOldDiskDoesNotElectLaggingVoter` |
| Plus one in the fence term | library panic | `TestFailoverTime` |
| One of the required peers | library panic | `TestTwoEmptyDisksWaitForLastCopy` |
| Refresh of the vote floor | 1 | `TestVoteFloorIsRefreshed` |
| No campaign below the floor | 0 | `TestOldDiskDoesNotElectLaggingVoter` |
| No vote in the fence term | 0 | `TestRestartedVoterVotesOnlyAboveFenceTerm` |
| Pre-vote needs term t-1 | 0 | `TestRestartedVoterVotesOnlyAboveFenceTerm` |
| Recovering peers count less | 0 | `TestTwoEmptyDisksWaitForLastCopy` |
| Nonce of recovery requests; of reads | 0; 0 | `TestResponsesToEarlierProcessAreIgnored` |

Random faults alone miss six of the eleven, and at first no test caught the campaign floor or either nonce.
The campaign floor was masked: each floor refresh postpones the campaign, so the rule matters only when the
refresh cannot complete.

## The procedure as built

Without a matching witness, a voter assumes that its disk is old and runs a **recovery**. It:

1. asks its peers for their terms, and takes the highest plus one as its **fence term**;
2. has its peers persist that term and report their last durable entry; the most advanced is its **vote floor**;
3. votes only above the fence term and for logs at or past the floor, and campaigns only once its own log is there.

Each step needs both peers of a three-voter cluster, all three of a four-voter one, or three of the four peers of
a five-voter one. Responses carry memberships, and the count must hold for the newest committed one and its successors.
Unless all four respond, a peer that is itself recovering counts only after 1 s, and one with an empty disk
does not count.
