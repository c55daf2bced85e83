# Statuses: timeouts at the node, and differences to the leader

## Problem

Every status went whole, about 170 bytes, to all three voters. The leader timed out each site itself, in a scan, and
from the time at which it applied an envelope. So every queue between it and the site counted against the site. At
100,000 sites it took its own backlog for silence, and corrected 143,000 setpoints in a minute.

## Timeouts

The site's node now starts the timer when it sends the envelope, and compares it with a time up to which it has read its
sockets. Deadlines are one dense array, which is scanned with each poll. A timer wheel was not built, because that scan
reads 8 bytes for each site.

That leaves the failures of a node itself. It may be dead, or behind on the log and so send no envelope at all. Each
batch names the applied index, and a node that does not reach the leader's within 0.6 s serves no site. Three clocks for
that time were considered, and only the last was built:

| Clock | Why not |
| --- | --- |
| The leader's own | After a pause, every node looks dead. |
| Its flushes, each counted as 100 ms at most | A backlog of batches still counts against their senders. |
| The arrival times of the batches that it has processed | Kept. A node is late only beside other nodes. |

A cluster of one voter and one gateway has no other node, so it finds a dead gateway only after the 6 s of L6.

## Streams

A node keeps the newest record of each site with a revision, and each reader has a cursor. There is no queue, so a slow
leader gets fewer records, not older ones: after half a second without an acknowledgement, one batch a second. Stopping
altogether would end the renewals of a gateway that only cannot hear the leader.

A record is coded as its differences from predictions, which come from the previous record of that site. A lost chunk
therefore breaks the stream, and the leader asks for everything again. Retransmission would save that, but the transport
loses messages only at a reconnect or an overflow.

The leader's own records go to every voter, so that no record is lost with one node. When a node restarts, a voter that
holds its records adopts them, which keeps a silent site's statement through a rolling restart. The record of a site
that is silent on a dead gateway is lost with the next leader change. The log has its statement by then.

A new leader plans, answers and records nothing until every running node has sent its records, for 3 s at most.

## Measurements

| | Result |
| --- | --- |
| Size of a record, 2,000 sites on the reference link, 0.5 orders a second | 16.8 bytes |
| Records for each site and second, while renewals still had an acknowledgement | 1.3 to 1.8 |
| Decoding and storing a report, 250,000 sites, benchmark | 0.5 to 0.9 µs |
| All records of 250,000 sites at a new leader, benchmark without the network | 130 to 240 ms |
| The leader's receiving at 100,000 sites on separate machines | 3.4 µs for each site and second |
| Center cores at 4,000 sites on loopback, three alternating runs on a busy machine | 1.07, 1.10, 1.25 before; 1.10, 1.04, 1.19 after |
| Settling p50 in those runs | 55, 34, 31 ms before; 46, 39, 29 ms after |
| Their p99, of 18 orders | 107, 56, 56 ms before; 90, 109, 59 ms after |

At 4,000 sites the differences are within the noise. The run on separate machines preceded the bounded buffer below.

The goal of 14 bytes for each site and second is missed: it is 22 to 30. About a third of a record is its seven times,
and a quarter its mask. The bytes' entropy is 79% of their size, so a Huffman pass would not close the gap. An order
still costs whole records, although the leader could derive an exact acknowledgement from the envelope. That was not
built. The cost on separate machines is mostly three cache misses for each record: its base, its site and its row.

## Wrong guesses

1. **A pooled batch can keep its records.** Each grew a buffer of its own, 58 MB in all, and one voter spent half of its
   decoding time on that. There is now one bounded buffer.
2. **A decoded record is the leader's own.** Limiting its powers changed the timetable that the decoder kept as its base.
3. **Mixed releases could share the exchange.** An older leader needs whole records and an older node times out nothing,
   which is a second code path. All nodes restart together instead, within a lease.
