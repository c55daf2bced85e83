# Driving Raft: threads, elections and gateways

## Problem

An order costs one commit, and during a failover also one election. The same code must run in a seeded
simulation, for two groups whose states differ by a factor of a thousand in size. Options marked
"reasoned" were not built.

## Threads

| Option | Assessment |
| --- | --- |
| The library's usual loop: write, send, apply in turn (reasoned) | The followers' fsync follows the leader's, and a slow disk or state machine stops heartbeats. |
| Asynchronous writes, one goroutine that owns the core (reasoned) | Needs an input queue with an overflow policy, and `Propose` cannot report a refusal without waiting. |
| Chosen: asynchronous writes, the core behind a mutex | Inputs run on the caller's goroutine. A refusal is immediate and certain. |

`TestCommitTakesOneParallelWrite` fixes the result in virtual time: with a 10 ms fsync and 1 ms messages a
follower applies after 13 ms, and each node writes once.

The core reads the log from memory; Pebble is read only at a start. Reading through Pebble would put disk I/O
under the mutex and into the simulation. The cost is memory for the log since the last checkpoint, which
matters only for telemetry, whose checkpoints are rare. If that becomes the limit, keep only entry headers in memory.

Three idle voters in one process used 0.41 and 0.46 s of CPU in two 10 s runs, about 1.5% of a core each.
The transport alone used 0.10 s. The first of these runs had 5,370 context switches, so the cost appears to be
thread wake-ups for the 100 ms heartbeat; it was not profiled or tuned.

## Elections

The library draws its election timeout from an unseeded source, so only leaders tick it, and the core decides
when to forget a leader and when to campaign. That also allows an election to start on a connection reset.
All followers see a reset together and would split the vote, so they campaign in ID order, 40 ms apart, which is
more than one message delay at a 30 ms round trip. A false alarm costs nothing, because the pre-vote fails.

Virtual time until a new leader serves, with 1 ms messages and a 1 ms fsync (`TestFailoverTime`):

| Fault | 3 voters | 5 voters |
| --- | ---: | ---: |
| Leader killed | 8 ms | 8 ms |
| Leader killed, first follower's log behind | 50 ms | 48 ms |
| Follower restarted (R2 election) | 11 ms | 11 ms |
| Leader silently cut off | 808 ms | 808 ms |

The library's CheckQuorum counts ticks, so a leader that was paused would lead on for up to 2 s after it resumes.
The core also compares the clock with the last majority contact, and steps down at its first input.

## Gateways

| Option | Assessment |
| --- | --- |
| Raft learners (reasoned) | Each needs a disk, a membership change, and a new ID at every restart; all load the leader. |
| Chosen: a stream of committed entries from any caught-up voter | No membership and no disk. Costs one more hop, and a snapshot whenever entries were missed. |

## Provisions for later work

- The member list, with addresses, is stored in the log's base record and travels in every snapshot message,
  so membership changes need no new format. They do need R2 to be argued again: an old disk has an old list.
- A backup is `OpenSnapshot` plus its index. Forced recovery is `Restore` followed by a base record at that
  index with a new member list, as `Format` writes at index 1.

## Measurements

Three voters in one process, with mutual TLS on loopback and fsync on one ext4 virtual disk, on a shared
32-core AMD EPYC virtual machine. Each range covers the means of three runs.

| Operation | Time |
| --- | ---: |
| Proposal of 1,000 bytes, until a follower has applied it | 0.93 to 1.05 ms |
| Linearizable read on a follower | 0.28 to 0.29 ms |
| Leader's sockets closed, until its successor has saved an entry | 5.0 to 5.5 ms |

```sh
go test ./internal/replication/consensus -run '^$' -bench 'Commit|Read' -count 3
go test ./internal/replication/consensus -run '^$' -bench Failover -benchtime 20x -count 3
```

## Timers and queue limits

| Timer | Value | Effect |
| --- | ---: | --- |
| Heartbeat | 100 ms | Also the retransmission period. |
| Leader timeout | 800 ms | A follower starts an election. It does so at once if its connection to the leader is reset. |
| Campaign stagger | 40 ms | Between the followers' first campaigns, in node ID order. |
| Campaign retry | 150 to 300 ms | Doubles with each vote that elects nobody, up to 16 times. |
| Quorum timeout | 1.5 s | `HasQuorum` becomes false, and a leader steps down. |

| Queue | Capacity | On overflow |
| --- | ---: | --- |
| One entry | 16 MiB | Refused. |
| Leader's unapplied proposals | 64 MiB | Refused with `ErrOverloaded`. |
| Unacknowledged appends to a follower | 4,096, or 8 MiB | The leader waits. |
| Follower's committed, unapplied entries | 16,384 | It drops appends, which the leader repeats. |
| Appends that wait for a disk read | 1,024 | Dropped, and the leader repeats them. |
| Updates for one gateway | 4,096 | The stream is closed, and the gateway reconnects. |
