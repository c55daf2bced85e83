# Faults of one node that stopped the whole cluster

Four cases on real processes showed these. Each passes now.

## A clock that is ahead made a certificate unusable

A voter that started once 150 days ahead renewed its certificate with `NotBefore` 143 days in the future, and stayed
locked out. A node with such a clock would do the same to a site that enrolls or renews there, and a site cannot repair
that, because its renewal needs a valid certificate.

- **Rejected: no renewal while the wall clock differs from calendar time.** A node with an expired certificate must
  renew before it can learn calendar time, and three voters with the same wrong clock agree with each other.
- **Chosen: the wall clock can only widen the validity.** Every certificate starts with its authority. Nothing reads
  `NotBefore` for another purpose. A node also renews a certificate that is not yet valid, which repairs old damage.
- **A side effect, found by reasoning.** A node whose clock is years behind can now join, and would issue expired
  certificates. So a node's renewal never shortens its certificate, and a site's lasts a year from calendar time.
- A site refuses a certificate that is not yet valid, which a node of a6bdb883 may still send.

## A leader without its API port

Followers forwarded every request to the leader's API port, while Raft ran on the peer port. With only the first
filtered, the fleet kept discharging and no order could stop it.

- **Rejected: resigning on a majority's reports.** It needs a new message and a threshold, and the same firewall rule on
  every voter would pass the leadership around forever.
- **Rejected: the peer port as a fallback.** An established connection is found dead only after 4 s of pings.
- **Chosen: HTTP/2 inside a peer stream.** A leader keeps its term only while that port works. The API port remains the
  fallback, for a leader of a6bdb883, which closes the stream. One byte tells them apart, and costs one round trip for
  each new connection. The order of the case was saved after 0.5 s.

## Reads that starve Raft

256 connections repeated a standby report of 90 days at `GOMAXPROCS=2`. Go shares the processors among all runnable
goroutines, so heartbeats were late by more than the election timeout.

Every read now takes a slot of its operation, and of its token within that. A list of expensive operations would miss the
next one, and one pool for all would let reads that wait for the telemetry log block the fleet's status. The slot ends
before the body is sent. With it the term stayed, and the slowest of 45 orders took 0.40 s, including the start of the
command. With twelve kinds of read from four tokens on 384 connections, the term stayed too, and the slowest of 21 orders
took 1.0 s on a busy machine.

A site list also allocated its whole page before it waited. The leader's peak is now 86 MB in place of over 1.2 GB.

## Related: what a node cannot save or see

- **An audit record without a quorum.** Waiting for it would delay every failover, and a file of its own would need a
  format and a replay. The node's log needs neither, so a record that is unsaved at the answer goes there, once.
- **An old leader hid an incomplete upgrade.** Asking every voter needs a path to each API port. It is enough that the
  leader's answer states its version: a new leader raises the alarm for the others, and the command line raises it for an old
  one. That was checked in a rolling upgrade from a6bdb883 with the leader last. The console and the metrics of an old leader still show nothing.
- **A starved gateway** stays a limit. The first guess was that sessions survive stalls of up to 3 s, the site's own timeout.
  They end sooner: in the simulation, stalls of 0.6 s lost no session, 0.8 s lost 9, and 1.6 s lost 16.
- **A voter that dies during a cluster's first second** can leave the telemetry log waiting for it, as after a reboot. With
  a saturated core that happened in 5 of 8 starts of a6bdb883, and 7 of 8 of this release. `cluster replace` then timed out
  and blamed the dead endpoint. It now names the awaited voter.
