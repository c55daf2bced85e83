# Site connections in a large fleet

## Problem

Two TLS connections for each site were most of a gateway's memory and descriptors, and 30,000 returning sites needed 19 s.
The budget is 20 KiB and one descriptor for each site, 5 s for that return, and about a second after the loss of a node.

## Resumption

CPU time of one handshake, in three runs of 500 on a loaded machine:

| Handshake | Node, µs | Site, µs | Bytes |
| --- | --- | --- | --- |
| Full, X25519 with ML-KEM | 949 to 991 | 897 to 948 | 4,604 |
| Full, X25519 alone | 879 to 1,039 | 725 to 815 | 2,283 |
| TLS ticket, X25519 with ML-KEM | 710 to 847 | 686 to 822 | 4,866 |
| TLS ticket, X25519 alone | 708 to 755 | 555 to 610 | 2,548 |

| Option | Outcome |
| --- | --- |
| TLS tickets under a cluster-wide key | A fifth to a quarter less CPU, and no round trip less: Go always repeats the key exchange and accepts no early data. Not worth a shared key that a cold start loses |
| Noise with a pre-shared key over UDP | Reasoned only. It saves two round trips, but backlogs, refusals and the evidence of a killed controller need the stream, so its handshake only comes later. Sessions would need a second, streamless form |
| Keep the session through a cut | Reasoned only. It costs one packet, but TCP has backed off for up to a minute by then, a cellular cut often changes the address, and it does nothing for a lost node or a cold start |
| Full handshakes, and none wasted | Chosen |

So the roofline is 0.9 ms of a loaded core for each site. On sixteen idle gateways that is 1.7 s for 30,000 sites, 4.2 s
for 75,000, 14 s for 250,000, and 0.9 s for the sites of one lost gateway. Connected sites take their part of the core first.

## Wasted handshakes

These causes are inferred from the code. The kernel's accept queue held 1,024 connections. When it was full it dropped the
packets of sites that had already connected, whose retries then backed off for seconds. A site that waited there for 700 ms
dialled a second node, and both nodes did the work. Any failure made the site wait for up to 8 s.

A node now accepts at once into a queue of its own, and skips a connection whose site has left or is about to time out.
A site retries its first failure at once. In one pair of runs, 11,000 of 12,000 sites returned to three voters and three
gateways of one core. They held leases after 9.7 s instead of 16.5 s. The load average was about 90 on 32 cores, and the
gateways got half a core each, so only the ratio says anything.

A later start of 16,000 sites on five nodes that each got about a third of a core connected all of them in 37 s. In that
run one gateway then fell behind an order and lost most of its sites, and the run was stopped during the cold start that
followed. A cold start of 250,000 sites was not measured here.

## A starved heartbeat

In one mass connect the voters declared a live gateway lost. With 4,000 clients dialling a node of one processor, a goroutine
that ticks every 100 ms then showed gaps of up to 2.9 s, in which the process kept computing and had 1,000 to 3,000
goroutines. New handshakes enter Go's local run queue, and the half-done ones wait in the global queue, as does any goroutine
that was preempted. That explanation is inferred from the fix.

| Change | Runs with a gap above 700 ms, on a loaded machine |
| --- | --- |
| None | 7 of 12 |
| A semaphore, so that one handshake computes at a time | 4 of 9 |
| Growing the descriptor table at the start. Each doubling blocks accepts for about 35 ms, which was a wrong guess at the cause | 6 of 6 |
| The acceptor yields before each handshake | 0 of 9; the longest was 361 ms |

Only the last is kept. It also gives handshakes just the time that connected sites leave.

## The spare connection

It did three jobs: it saved a handshake, it told a site that its node was silent, and its close showed that a controller
had died together with its node. The second matters most, because a site alone needs 3 to 5 s. A ticket that the site sends
to a second node by UDP does that job with a table entry. A forged or replayed notice can only make a site try another node.

Nothing replaces the third job without a connection: an ICMP error is rate-limited and often filtered. So the spare stays
in fleets of up to 8,192 sites, and for sites without UDP. In a larger fleet, a controller that dies together with its node
looks like a cut. At 250,000 sites that was already so, because spares did not fit.

A site with a ticket also stays at a node that has lost the quorum, until another node serves. It needs no handshake when
the quorum returns. At first that had no limit, and 2 of 900 seeds left a site in fallback: its watcher was cut off too, or
the voters still heard its node. A node now refuses its last 2,000 sites, as a small one always did.

## Memory

8,000 connections to a node with one processor, three alternating runs. The figures include the session.

| After the handshake | Live bytes | Objects | CPU for each connection, µs |
| --- | --- | --- | --- |
| Keep the `tls.Conn` | 13,456 | 66 | 924, 839, 859 |
| Keep its two traffic secrets | 4,130 | 22 | 893, 898, 946 |

`crypto/tls` cannot release its buffers or the peer's certificates. It does write the secrets to a key log, which is also how
programs hand a connection to the kernel's TLS. That needs a kernel module, so package `tlsstream` seals the records itself,
with the standard library's ciphers. The bytes on the wire are unchanged. Its tests talk to `crypto/tls`, and it was checked
once against OpenSSL with all three cipher suites, padding and key updates. The CPU cost is probably that of collecting a
smaller heap more often.

### Against the text of RFC 8446

A later comparison with sections 4.6.3, 5 and 6 found the nonces, the sequence numbers and the answer to a KeyUpdate correct.
It found seven deviations, none of which delivered false data:

| Rule | Before |
| --- | --- |
| A violation gets a fatal alert, and nothing follows it | The node sent a Refusal instead |
| close_notify precedes a close | None was sent |
| The level of an alert is ignored, and user_canceled is no error | Both were errors |
| A key is updated before 2^24.5 records | It never was |
| A KeyUpdate may span records | It was refused |
| Padding counts toward the size limit | It did not |
| The outer type is 23 | Only the authentication covered it |

`crypto/tls` now reads each alert in a test. Deleting the package would cost 9 KiB of live heap for each site, of a budget
of 32 KiB, so it stays. A close without close_notify is still a plain end of data, because it is the evidence of a killed controller.
