# One bad message

## The problem

One report whose echo arrived near 2^62 ns made the loop over a statement's changes endless, on every leader in turn,
while `/readyz` answered 200. One status with a future version froze its ledger row. Validation bounded the energies and
powers, but few of the instants and none of the counters.

## Values

Every instant and interval of a status now has a bound, and a violation closes the connection. A version or a probe token
above what the node has issued is cleared instead. Two other options were rejected:

- Refusing it would disconnect honest sites that come from a node with more of the log.
- Reducing it to the newest issued version would let a site of a later epoch confirm floors that it ignores.

Other nodes' records pass the same bounds, without the site's ratings. A record may name a site up to 131,072 indexes
beyond the applied fleet, because a restarted node gets all records once, while it still replays its log.

## Counters

A sequence number cannot be bounded: the first report on a connection has no predecessor, and any excess outlasts as many
honest reports. A limit on the jump within a session leaves both gaps. So causality overrules the counter. A status that
echoes a message sent after the stored one arrived is newer, whatever its sequence. The comparison uses a lower bound of
the one time and an upper bound of the other, so it never reorders honest statuses and needs no margin.

`FuzzSiteReport` and `FuzzPeerBatch` add an offset to any two fields, found by reflection, and then require that the
other sites deliver an order and that the site's failed battery stops counting. They showed the same fault one level
down: a false anchor entered the ledger and blocked every later renewal. Letting any other anchor renew fixed that, but
failed the test that an older anchor does not move the expiry. The leader now names the false anchor in its entry.

## Datagrams

Packets without a message have their own rate limit. The loss estimate is the median of three groups of sites. An estimate
for each site has too few packets, and a cap on each site's count still lets one site of a hundred cause copies for all.

Datagrams must come from the IP address of the TCP connection. A challenge to each new address would also allow a NAT that
maps UDP to another address, but released controllers cannot answer one. Such a site stays on TCP.

## Stalls

Raft's heartbeats do not depend on planning or applying. A watchdog without locks sees one step run through 50 checks, and
the node then drains as it does for a slow disk. It counts checks, because elapsed time would also fire after every pause
of the process. The node does not exit: a stall from overload ends by itself.

## Senders

A voter whose log is old may not know its own leader, so it cannot refuse every unknown node. It refuses them while it has
a quorum. Without one it goes by the certificate, in which `cluster init` marks a gateway. The mark is also in the node's
issuer, so a renewal cannot drop it. A gateway's certificate from an earlier release has no mark, and is refused only
by a voter with a quorum.

## Idempotency keys

A result holds its actor from cluster version 3 on. An older result has none, and matches only a change with its digest,
which covers the actor. A repetition across the upgrade thus has one effect, and an old key blocks nobody.
