# Bounding what a bad peer can cost

## Problem

A faulty site, or a client without a certificate, must not affect other sites. We reviewed the first versions of the
site gateway and the peer transport, and tested them over loopback TLS sockets.

## Connections that never authenticate

| Option | Result |
| --- | --- |
| A timeout and no limit | Reasoned only: file descriptors and memory grow with the arrival rate. |
| 2,048 concurrent handshakes, and the rest wait in the listen queue | Measured once on the gateway at f0764eb: behind 2,048 idle TCP connections, a valid site connected after 29.5 s, which is longer than a lease. |
| Close an unauthenticated connection once N newer ones have arrived | `auth.AcceptConnections`. In its test a valid client is served while the table is full. |

The peer listener uses the third, with N = 1,024. Its cost is that a burst of more than N valid clients evicts handshakes
in progress, so a site listener needs an N above its largest reconnect burst.

## Peer transport

Reading the code showed two more faults. An oversized message made the receiver close the connection, which the sender
reported to consensus as a crashed node. The sender now drops and logs it. Dial errors were discarded, so a certificate
of another cluster looked like a network cut. They are now logged, at most once in 5 s.

## Gaps measured in the gateway at f0764eb

- One unconfirmed Backlog bounds memory, but not disk use. With an ingest mock that confirms at once, one site submitted
  12,902 readings a second, over six times the live rate of 4,000 sites.
- Reports were accepted with a meter register or load of 2^63-1, a sequence of 2^64-1, a negative sample time, and a
  lease that ends in one hour.

## Decoders

The round-trip test fills every message type by reflection, so a field that is missing from its layout fails without a
change to the test. Its first run failed only because the generator ignored the site ID limit. Fuzzing for 25 s each
found no failure in 958,737 frame inputs and 559,670 codec inputs.

## What the gateway does now

It uses `auth.AcceptConnections` with N = 8,192, refuses the values above, and answers at most 2 backlogs a second at
once (burst 16); further answers wait for the next report. A node that loses its quorum keeps its standby connections:
dropping them would cost a handshake each after every short outage, and a `Hello` on one is refused anyway.
