# Separate random streams in the simulation

**Problem.** One generator drew the fleet, the faults, the requests and every message's delay. A fix that sent one more message
redrew every later fault of every seed. At the documented failure rates, all default seeds then passed about one time in four, so a
failure said little about the fix, and a bug's seed vanished with any unrelated change.

**Options.**

- Three generators, for faults, requests and links. An action draws a varying count of numbers, depending for example on whether there is a
  leader, so it would still move all later ones. Not built.
- A stream for each event, inherited from the event that scheduled it. Chosen. A burst forks one for each action, a request one for its
  repetitions, and a process one for its own events. A link's stream depends only on the seed and the two addresses.

`TestFurtherMessagesMoveNoActionOfASeed` sends three further messages, and requires equal actions with separate streams and different ones without.

**What can still move.** An action that picks the leader picks whoever leads. Delays on one link shift with that link's own messages.

**Pinned seeds.** A fork without `HasSeparateStreams` draws nothing, so every scripted test runs exactly as before. Seeds that older
entries cite need their commit, as they always did. The change redrew the default seeds once. Two then failed, `minute` 163 and `groups` 10, and
are kept in `knownFailures`.
