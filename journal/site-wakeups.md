# What a message costs a site

## Problem

With 20 reserve changes a second, the center probes each site about 7 times a second. 4,000 site processes then used more CPU than
the center, and their 24,000 threads came close to the default `pid_max`.

A Go system call that may block wakes the runtime's monitor thread, which then polls every 20 µs. Reading `CLOCK_BOOTTIME`, a socket or a
file are all such calls. A site with about 9 events a second switched context 30 times a second.

## Each change

Each row adds one change to the row above. The rows of a column ran side by side, once each, on 32 cores at load 110 to 140.
CPU is the sites' own, from `/proc/PID/task/*/schedstat`, over 5 to 7 s. Latency at that load was noise and is left out.
The 200-process runs have one order a second and include the standby handshakes. The packed runs have three orders a second.

| Change | 200 processes: cores | Switches a site a second | Threads | 1,000 packed sites: cores |
| --- | --- | --- | --- | --- |
| Before | 0.35 | 29.6 | 6.0 | 0.61 |
| Raw non-blocking reads and inline writes, with the standby connection | 0.35 | 30.3 | 6.0 | 0.46 |
| Raw `clock_gettime` | 0.26 | 17.2 | 5.8 | 0.48 |
| [Mapped history](history-writer.md) | 0.24 | 15.4 | 5.8 | 0.44 |
| Mapped battery state | 0.22 | 13.5 | 5.7 | 0.43 |
| Spool: no poller registration, confirmations wait for the next write | 0.22 | 13.8 | 5.8 | 0.40 |
| Timers on a 10 ms grid, reset only when the deadline changes | 0.22 | 13.7 | 5.7 | 0.40 |
| No `os/signal` | 0.24, under `perf` | 13.9 | 3.2 | not run |

Raw sockets alone gained nothing for one site: one remaining call is enough to wake the monitor.
Two more runs of the first and last rows, with 100 processes and without the handshakes, gave 0.16 and 0.16 cores against 0.09 and 0.10.

`os/signal` starts three threads. `signalfd` cannot replace it, because the runtime unblocks SIGHUP and SIGTERM on every thread (reasoned only).

## Full size

The second row against the last, at load 80 to 135.

| Sites | Before | After |
| --- | --- | --- |
| 4,000 processes, 1 order a second | 4.27 cores, 5.9 threads, delivery p50 153 ms and p99 262 ms | 2.96 cores, 3.2 threads, 99 ms and 265 ms |
| 16,000 in one process, 3 orders a second | Fell behind: apply p50 9.6 s, 223 threads | Apply p50 117 and 163 ms, p99 539 and 942 ms, 4.5 and 4.6 cores |

All three runs of 16,000 sites had violations. In the two new ones, 2 and 7 sites waited 9.54 s for a renewal, against a limit of 9.5 s.
The two that were traced had reported on time, and the center kept sending their old anchor. One run also had a stall of 1.5 s
for a quarter of its sites, spread over most history shards. Its cause is not known.

## What remains

The aim of a third of the CPU was missed. A C process that only echoes a message takes 36 µs for each wake-up on the same busy machine.
A site takes about 100 µs, and its profile is flat: scheduler and `epoll` 33%, sending 20%, reading and decoding 14%, reports 10%,
the monitor thread 7%, the spool 6%. A packed site takes about 40 µs a message, half of it in system calls. Fewer probes would gain more than anything here.

Skipping the control step for a Probe was not built. All steps together are 6% of the profile, and the center computes a site's round trip
from the sample time of each status, so an old sample would lengthen its timeouts.

A packed site has 29 KiB of live heap, most of it TLS state and certificates. Running the standby handshake on a short-lived goroutine cut its
resident memory from 91 to 85 KiB. Without a standby connection it is about 63 KiB.

Garbage collection is the next suspect for a packed process's tail latency. With 8,000 sites at load 144, `gctrace` showed cycles 4 to 10 s
apart, each with 240 to 330 ms of marking, and the apply p99 was 402 ms. A higher `GOGC` would trade memory for fewer cycles; it was not tried.
