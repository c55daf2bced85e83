# An operator's statement that disks are current

## The problem

After a power loss no voter has a witness. If one of five then fails to start, the other four wait for it, because they
cannot tell their disks from old copies. The way out was a forced recovery, which revokes tokens and cancels trades.

## The options

| Option | Result |
| --- | --- |
| A durable counter outside the disk | It needs hardware that the product cannot assume. |
| A flag or a file for the start of a node | It outlives the incident, and then covers a restored disk too. It is not audited. |
| Treat the statement as a witness | A witness also holds the unsaved term and the fences. A made-up one could lead a term twice. |
| **Relax only the count of answers** | The voter still takes a new term and the vote floor from its peers. Only the missing voters' answers are waived. |

The statement travels in a term request, so one request to any running voter reaches all of them. It lasts 2 s, and the API
repeats it until the node is ready. It must name every awaited voter, so a voter that is only slow to start is not left out
by accident.

## Empty disks

The status also advises starting a lost voter with an empty directory, and
such a voter may have held the only other copy of an entry. An empty disk therefore never counts.
The first mutant of that rule survived: the voter's own disk had a separate check, which alone kept the majority from forming.

## Review

A second reader tried the command on three voters: wrong and missing IDs, an empty reason, a gateway, and read-only, revoked and expired
tokens. It found the two defects below.

## A disk that was being refilled

A true statement could lose entries. A voter acknowledges an entry, loses its disk, and the power fails while it catches up. Its log
then looks like that of a follower that lags.

| Option | Result |
| --- | --- |
| Mark the disk at every start without a witness | After a power loss every voter has such a start, so a second restart would leave no disk that counts. |
| Mark a disk that starts empty | It misses an older copy that was catching up, and refuses although another running voter has every entry. |
| **Save the vote floor until the log reaches it** | The floor covers all that the voter can have acknowledged. Its disk counts once any running voter's log has reached it. |

The floor needs no write of its own: a recovery forces an election, whose term is saved before any entry. The key is deleted when the refill ends,
so a6bdb883, which refuses unknown keys, opens the log as before. A refill that a6bdb883 was running at the outage leaves no floor.

## A token that was revoked just before the outage

A voter saves its commit index only with its next write, so it had not applied the revocation. The voter that gets the request may
also lack the entry altogether.

- **Rejected: saving the commit index before the reply.** It costs a second write, and does not help a voter that lags.
- **Chosen: each running voter checks the token against its whole log.** A confirmed revocation is in the log of at least one of them.

The unapplied entries are replayed by the state's own rules, and not only searched for revocations. Otherwise a refused revocation of the last
operator's token, or a token that was replaced just before the outage, would leave nobody who can run the command.

A review found that an unapplied creation authenticated anywhere. A deposed leader can log one for a revoked token, and no other voter would know the new
token to refuse it. Such a creation now counts only at a voter whose log is the newest of a responding majority, which the next leader must match.
