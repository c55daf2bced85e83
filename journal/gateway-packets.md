# Fewer and cheaper packets

## Problem

A site cost 3.9 packets a second at 0.5 orders a second, where the floor has 2.2, and 384 MB a month under a held order.
Settling p99 at 5% loss was about 340 ms, against a target of 250 ms.

All runs below shared 32 cores with a load average of 20 to 130. Trust their counts more than their times. Each figure is
one run unless several are listed. "Before" is the commit before de965e1, and later builds include other work.

## Counts

Packets for each site and second, on the reference link, over 20 s of a run with 12 orders:

| Packet | Held order, before | After | Orders, before | After |
| --- | ---: | ---: | ---: | ---: |
| Report and Receipt | 1.00 | 1.00 | 1.00 | 1.00 |
| Grant without a Receipt, and Status | 0.40 | 0.18 | 1.00 | 0.78 |
| Confirmation | | | 0.32 | 0.30 |
| Bare acknowledgement | 0.03 | 0.00 | 0.36 | 0.03 |
| Copy or retry | 0.05 | 0.03 | 0.36 | 0.35 |
| All | 1.47 | 1.21 | 3.04 | 2.45 |

That window had about 0.33 large steps a second. At 0.5 the same design takes about 3.1 packets: 1 for reports, 1.5 for
steps, 0.45 for copies and 0.15 for renewals. **The target of 2.2 is missed**, because the floor has no Confirmation.

Over 300 s with 200 sites, a held order took 356 MB a month before and 299 MB after. Over 200 s, a signal of 50 kW for
each site took 655 and 595 MB.

## Changes

**The site retries its request for a Confirmation**, which then needs no acknowledgement. By itself that took the site's bare
acknowledgements from 0.35 to 0.04. Its first retry waits 300 ms longer, because all sites ask at once.

**A renewal waits for the next Receipt**, and the Report after that acknowledges it. This gives the held order's gain. It
waits only while the old anchor covers the lease end that the next Report states. Otherwise a cut would end the lease 2 s
away from the statement. So 45% of renewals still take two packets; renewing at every second report would remove those.
An order's progress would have waited for sites that were only renewed, so the state now holds `Site.ChangeIndex`.

**Copies are planned over all steps of an entry.** Each copy goes where it lowers the risk most, until the expected loss is
30% of the tolerance. A step above an eighth of the tolerance counts for more, because a few such losses exceed it. For 4,000
sites at 2% loss, a test bounds the copies at one for each site with a sigma of 0.5, and 0.3 with a sigma of 2. A step to
zero at 5% loss gets nearly three. With a sigma of 0.5, real runs had as many copies as before. Small steps now arrive later,
so apply p99 rose from 256 to about 375 ms at 5% loss. The largest steps are written first; that was not timed alone.

**A packet repeats a frame that the peer's later packet did not acknowledge.** See the second wrong guess.

**No allocation for each packet.** `BenchmarkGrantAndStatus` went from 14 allocations to none. It took 9.9, 12.0 and 8.4 µs
before, and 7.3, 8.7 and 9.0 µs after. The gateway's loop now reads the socket itself, with raw batch calls. The pacer ignores
loopback, which has no transmit queue. At 4,000 sites on loopback, apply p50 was 25 and 21 ms before, and 18 and 19 ms after.

At 100,000 sites on separate machines, before renewals waited, the loop took 29 µs for each site and second. Sending took
9 µs of that, in the kernel. The budget of 24 µs was missed in that profile.

## Settling

Two periodic orders a second, 4,000 sites, p50 and p99 in ms:

| Loss | Before | After |
| --- | --- | --- |
| 5% | 154; 407 | 142; 212. Another run overloaded the relay and gave no figure. |
| 2% | Not run | 172; 254, 204; 309 and one run without a figure |

The center used 1.3 to 1.6 cores in them, against a target of 0.55. Orders 500 ms apart each follow a prolongation, which is
due after 400 ms, so a site gets 3.6 Grants a second. A longer interval would halve that, but leaves less time for a retry.

## Wrong guesses

1. **The tail at 5% loss is lost steps.** The new plan of copies left p99 at 329 ms, against 313 ms (2,000 sites).
2. **It is a Grant behind a lost Receipt.** Repeating all frames in a packet with copies gave 338 and 377 ms. The history
   then showed that the steps arrived in time, and that the leader moved power 250 ms later. A lost Status with a lost retry
   was left out of the next Status, which cost another round trip, so a few sites looked unresponsive after each order.
   With that frame repeated, no slow order had such a move.
3. **The packet queue can keep its storage.** After a mass connect it was 28 of a gateway's 114 MB of live heap. It is now
   made of pooled chunks.

## Not built

- A Report in place of the Status of a step would save about 0.4 packets, but add half as many readings again.
- A Confirmation cannot wait for a Receipt, because the lapse comes sooner than the next Report.
- A third of a simulated site's CPU is the scheduler's wake-ups. Nothing was changed there.

## After pooled dispatch

Two gateways with 10,000 real sites each took 19 to 21 µs for each site and second under the mixed load, on loopback. The floor model has 12.5.
System calls are 27 to 39% of that, the codec 14%, and prefetching 6%. No other part exceeds 4%, so nothing further was built.

| Idea | Most that the profile allows |
| --- | --- |
| Prefetch the connections of a whole batch before routing its packets | 4% |
| Sweep sessions and held sites less often than each second | 4% |
| No allocation for a reading | 2% |

## A gateway of a large fleet

On separate machines, 21 gateways took 24 µs for each site and second, and nearly as much without orders. A site then had 1.33 packets a second.

| For each site and second, without orders | Least | Found |
| --- | --- | --- |
| Reports and Receipts | 1 | 1 |
| Renewals that could not wait, with their Status | 0 | 0.18 |
| Tickets and TCP keepalives, by their periods | 0 | 0.08 |
| Retries and the nodes' own traffic | 0.04 | 0.07 |

The kernel took 8.7 µs to send a packet there and 1 µs to receive one. Sealing and opening take 0.3 µs each, and a report's cache misses about 2 µs, by the profiles.
So the limit is about **6.5 µs**, three quarters of it in the kernel. Only fewer Receipts could lower it, and those extend the lease.

Four gateways with 13,000 real sites each ran side by side on loopback, once, under one small order a second. Each row adds to the one above.

| Gateway | µs for each site and second | Peak memory, MB |
| --- | --- | --- |
| Before, with one processor | 18.1 | 175 |
| Unanswered renewals, half the garbage, shared packet buffers, a sweep that skips idle connections | 15.4 | 168 |
| Huge pages | 14.3 | 169 |
| The second row with two processors | 16.4 | 195 |

**A renewal that cannot wait needs no answer.** Its old anchor still covers what the site has stated, so the site sends no Status, and its next Report acknowledges the frame.
The frame has no timer, and every later packet repeats it. That also spares the leader a sixth of its statuses, all of which were urgent.
It redrew the seeds of `TestCutWithinARoundTripOfAStepCausesAnErrorForAtMostALease`. Of 60, the isolation had a lasting error in 33 before and 29 after, and the election in 29 and 29.
That test now derives the affected runs from the sites' state, and no longer lists them.

Comparing varints by words took `BenchmarkGrantAndStatus` from 11.3, 10.7 and 11.4 µs to 10.3, 9.5 and 10.0, on a busy machine.

## What is left at 250,000 sites (d5ba740b)

A gateway of 11,900 real sites on two cores of its own took 0.25 of a core, or 21 µs for each site and second. Sending took 33% of that, in the kernel. Decoding and handling took 13%, answering 6%,
statuses for the leader 5%, prefetching 5%, the scheduler 7% and garbage collection 6%. Placement makes a quarter of the garbage, so 1.5% of the time. No change was made, because none of these halves the cost.
The software network takes about as much again, so 16 cores need fewer packets, and a Receipt for each Report is what extends a lease.

Its live heap was 98 MB, or 8 KiB a site, of which the session is 17%, the channel's buffers 23% and two copies of the status 18%. With the program and the collector's headroom that is about 15 KiB.
The mean peak was 21.5 KiB, which handshakes in flight probably explain. The voters peaked at 38 KiB a site in that run, so they exceed the target of 32 by themselves.
