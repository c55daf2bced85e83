# The spool and the site process

## Problem

10,000 sites share a process with 20,000 file descriptors, half of them sockets. Readings must survive SIGKILL, and a stalled
disk must not delay an envelope.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Pebble or bbolt for each site | Keeps files open, which exceeds the limit. |
| One log for the process | A site's disk could not be wiped or rolled back by itself. |
| Variable-length records and a cursor file | A corrupt length hides every later record, and each confirmation is a write. |
| 64 fixed-size records in a file, opened for each write | A record's offset follows from its sequence number, and one word in memory holds a file's confirmations. |

`BenchmarkAppendAndConfirm` takes 11 µs, which is 0.06 cores at 10,000 sites. Confirmations are not written, so a restart resends the
confirmed part of each remaining file. An fsync for each reading would be 2,000 a second at 4,000 sites, on the disk that the replicas
also use in a one-machine run. Only a full file with unconfirmed readings is synced, so a power loss can cost 128 s of readings.

The report does not wait for the spool write. Waiting would make "sent" imply "spooled", but a stalled disk would then end the lease.
A test blocks the spool on a FIFO and sees renewals continue.

## Process size

One run each, on a shared 32-core machine at load 6 to 9, with history on, against a mock node that answers every report with an envelope.

| Sites | All leased after | Descriptors | Threads | Private memory | Cores |
| --- | --- | --- | --- | --- | --- |
| 1 | 22 ms | 13 | 7 | 2.3 MiB | 0.0007 |
| 10,000 | 5.0 s | 10,012 | 40 | 525 MiB | 1.9 |

A site has one permanent goroutine and one timer. Socket writes and spool operations get a goroutine only while they have work.
