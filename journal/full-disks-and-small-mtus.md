# Full disks and small MTUs

## A full disk

Pebble repeats a failed flush without a delay and never returns the error, so a backup hung and the log grew without end.
A failed write of its own log panics, partly on its own goroutines.

Returning an error to the node was rejected: closing the store waits for the flush that cannot end. The node now logs one
record and exits with status 1, which the stores survive like any crash. One function installs this for every store.
Errors that can pass, such as a lack of file descriptors, are retried each second. On a full tmpfs, three voters and a
backup now write 25 log lines in all.

A follower that could not save a snapshot was sent it again and again, and now stops. A recovery that exits leaves its
work directory, which the next one removes. A site already ran on with a full disk, but could not start without its spool
directory.

## A path MTU without ICMP

Behind an MTU of 1428 the TLS handshake never completed. Probing in the kernel is a setting of the host, and costs several
timeouts for each connection. Both the site and the node's listener now set a segment size of 1220 bytes. Either is
enough, so released controllers connect too. The site logged nothing because only its newest attempt was reported, and
the one that times out is the oldest.

## The source of a datagram

A wildcard socket answered from the host's primary address. The site sends datagrams to the address of its TCP connection,
so the node takes the source from that connection, and needs no control message for each received packet.
