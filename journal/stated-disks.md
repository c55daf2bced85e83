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
tokens. Two statements of the manual were too strong, and now name their limits:

- An operator's token that was revoked just before the power loss ran the command. A voter saves its commit index only with its next write, so
  it had not applied the revocation, and without a quorum it cannot know that the entry is committed.
- A true statement can lose entries if a running voter was still refilling a lost disk. Its log looks like that of a follower that lags.
  `TestStatementCannotCoverAVoterThatWasRefillingItsDisk` shows it.
