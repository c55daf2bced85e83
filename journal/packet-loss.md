# Packet loss on one machine

## Problem

The SOCKS5 relay ends TCP at both sides, so it can delay a stream but cannot lose a segment. The cost of loss is in the
retransmission timers of the product's own sockets, and a datagram transport needs UDP to pass too.

## Options

| Option | Result |
| --- | --- |
| netem | The test machine's kernel lacks it. Cuts of single sites would also need a filter for each. |
| Add a modelled retransmission delay in the stream relay (reasoned only) | Socket options would have no effect, and they are what we need to compare. |
| Two namespaces, joined by two TUN devices (reasoned only) | Sites that share a process would need a source address each. |
| One namespace and one TUN device that reflects packets (chosen) | Each site dials its own address. The relay exchanges source and destination, which changes no checksum. |

Loss follows Gilbert's two-state model for each direction of each site. Packets of one link stay in order, as on a cellular
bearer, so jitter causes no false fast retransmission. A burst counts packets, not time: on a quiet link it also takes the
following retransmissions. The relay fails if the device's queue overflows, because that would be loss that no scenario states.

Two first attempts failed. The kernel refused a queue of 524,288 packets, and a TUN device gets a /32 address unless its
netmask is set.

With TCP (c3feb03), 4,000 sites in 16 processes, a 100 ms round trip and 50 ms of jitter, apply p99 was 249 ms at 0.0001% loss
and 496 ms at 2%. Each is one run on an 8-core virtual machine. Separate machines had given 491 ms at 2% with 74a05a9.

## Descriptors of the stream relay

A paused node's accept queue fills, and a dial to it then hangs. The relay kept each dial for 30 s, although its site gave up
after 700 ms, and so ran out of descriptors. It now cancels the dial when the client closes.

With the center paused for 42 s and 500 sites, 74a05a9 reported 13,048 violations of P6. The same run now passes, and so does
one with 2,400 sites.
