# Streams and exports

## The problem

A trading system could only poll, and a day of readings at 4,000 sites took an estimated 2.4 hours and 44 GB, one site at a time.

## The stream

| Question | Options | Choice |
| --- | --- | --- |
| Where do missed changes come from? | The audit store has values, but is ordered by time and written later. A new list in the state would need a cluster version. | The results that the state already keeps for idempotency keys. They are equal on all voters, but hold no values. |
| How does a node learn of them? | A follower could read its own state, but a gateway has none, and only the leader has totals. A shared poller needs a token of its own. | Each stream polls the leader with its client's token. Elections, roles and revocation then need no further code. |
| When is a cursor too old? | Saving the newest evicted version is exact, but is new state. | An eviction leaves the list at its bounds for good, so a cursor before the oldest result is refused only then. |

A stream costs the leader five small reads a second, which is why a node serves only 64. An entry can hold several changes,
so a cursor has an offset within its entry. Values of signals are left out: an outdated one has a result too, and is not saved.

## The export

| Question | Options | Choice |
| --- | --- | --- |
| The cursor for late readings | A chunk's log index is that of a checkpoint, which differs between voters. An arrival time for each reading would change the stored format. | The client keeps the ranges of sequence numbers that it has. That is exact on any node, and after a restore. |
| The API's format | CSV takes about 110 bytes a reading. The store's own chunks would make their format public. | Parquet, for at most 900,000 readings a request. The command joins the files. |
| Which node answers? | Other reads go to the leader. | Any voter, because each has the whole store. |

A second export with a cursor still scans its whole period on the voter: 67 s for a day of 4,000 sites, against 275 s for the
first. The command used 420 core-seconds in the first, because it decodes and encodes every row again, so it is the limit.
npm's `eventsource` followed a stream for 75 s, and resumed it with the missed changes after its node was killed and restarted.

## Review

A second reader found no wrong answer on real processes. `zephra watch` showed each of 31 changes once through a leader's crash, and ended with its token
and at a restore. Three exports with one cursor, around a power loss and a restore, wrote every stored reading once. Both work through a gateway, and
refuse the roles that they should. Under a leader of a6bdb883, `watch` fails with `not_found`, which does not name the upgrade as the cause.
