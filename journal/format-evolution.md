# Formats that can change

## Problem

At 74a05a9 binary layouts were positional, so envelopes could not gain a timetable. JSON requests and gob snapshots
ignored unknown fields: an order with a renamed field was applied as 0 W, and nothing would have shown that two replicas
differed.

## Encoding

| Option | Outcome |
| --- | --- |
| Generated Protocol Buffers types | Reasoned only. They need a second set of types without units, and a copy for each message. |
| Tags in the existing layout functions, on `protowire` | Kept. One function still serves both directions. |
| Accepting fields in any order | Reasoned only. It needs an index for each struct; ascending order needs one pass. |

Sequence ranges stay positional: tagged, a full Receipt would take up to 34.8 KB, above the frame limit. The version and
site ID of Hello and the reason of Refusal stay positional too. An old site's Hello then decodes, and it can read the
refusal, without an old protocol in the code.

## Cluster version

Writing format 1 until all voters are upgraded would need the old planners beside the new ones. The leader writes
nothing instead. The cost is that a dead voter blocks the upgrade until it is replaced. A cluster that has saved nothing
is exempt, so that a new one does not wait for all of its voters.

The entry that starts a term has no data and so no format. It must not count as either version, and is now applied as
nothing but a new index.

The first rehearsal had three voters and never reached this rule: two restarted voters elect no leader while the third
cannot talk to them. With five it did, but the command line showed the old voter's `no_quorum` in place of the reason,
because clients retry that code elsewhere. The refusal is now a `conflict`. The rehearsal then passed, with five voters
and three sites of 74a05a9 upgraded one by one under an order.

## Unknown fields of a snapshot

| Option | Outcome |
| --- | --- |
| Store the type's field names | Reasoned only. During a rolling upgrade an older follower would stop at fields that are still zero. |
| Encode again and compare lengths | Reasoned only. Gob writes nested structs even if they are zero. |
| Store the names of the nonzero fields | Kept. It takes 31 of the 116 ms of a snapshot of 100,000 sites, during which no entry is applied. |

## State hashes

A hash of the whole state takes 38 ms at 100,000 sites, and an order would wait for it. A hash of one window of 512
elements of each list takes 0.24 ms (`BenchmarkStateOf100000Sites`, one run on a shared machine). The windows were kept;
the cost is a later detection. A diverged node raises an alarm and keeps running, because two nodes cannot tell which of
them is wrong, and a defect in the hash must not stop a cluster. The simulation compares whole states every 16 entries.

## The archive of b11ac84

It adds trades, a raise, a closed month and alarms. Two recordings were discarded, because a signal has no saved result and
a silent site's stated power ends with time. Settlement of an open order grows with time too, so the archive holds only
ended trades. Restoring its backup showed a defect: the signal settled at 14 instead of 28 Wh, because a recovery dropped
the last value of each signal from the history.

## Rehearsing the upgrade from b11ac84

The runner of b11ac84 drove three voters, a gateway and 200 sites for 100 s, with one random order a second. The programs
were replaced on disk by those of 7dddcf4, and the changelog's steps were followed, except for OpenADR and meters. All
nodes got SIGTERM at 20 s and started 1 s later. 80 controllers were upgraded at 65 s, and the leader restarted at 85 s.
Both releases' checkers read each history. Each row is one run.

| Run | Violations | Sites in fallback | Longest time off target |
| --- | --- | --- | --- |
| Loopback | 0 | 0 | 1.7 s |
| 100 ms, 50 ms jitter and 2% loss; the restarts only | 0 | 0 | 2.6 s |
| Against the changelog, one node at a time over 57 s (fd8915e) | 21 refusals, 1 of tracking; none of P1 to P6 | 0 | 15.8 s |

The joint restart can raise `split` briefly. The mixed cluster reported a false split and missed orders until its last
voter was upgraded, so the changelog warns of that. The old program restored the backup of step 3 and served its sites'
records again.
