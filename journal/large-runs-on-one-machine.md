# Large runs on one machine

At a6bdb883, six runs of 100,000 real sites with a cut of 30% and a crash of the leader starved their site processes for 6 to 19 s on 32 idle cores.
Their settling p99 of 37 to 49 s measured the simulated sites, and not the center.

## UDP ports

A site has one UDP socket, and a second for its watch in a large fleet. One source address has 28,232 ephemeral ports, so from about 14,000 sites on, sites
fell back to TCP, and the report did not show it. Now each 2,500 sites have their own loopback address. A site that still gets no socket writes a record, which
makes the run invalid. With a range of 200 ports for 300 sites, the report named 102 such sites.

The packet relay needs one source address for all sites, and so does a site machine. Both now refuse to start with too few ports.

## Cuts

| Option | Result |
| --- | --- |
| The stream relay | It needs no privileges, but costs more than its sites, and puts them on TCP for the whole run. |
| The packet relay | One thread reads all packets of all sites, and they share one address's ports. |
| A test for a cut in the site's own sockets | Not built. The fault would be inside the code under test. |
| `netem`, or a `dummy` device | The test machine's kernel has neither. |
| Routing rules that send a range of addresses to a TUN device without a carrier | Chosen, as `network.routed_cuts`. The kernel drops each packet and reports no error, so TCP's own timers run. |

Sites that all events treat alike share a prefix, so a cut is two rules for each such group, whatever its size. This cannot delay packets, so
the reference link stays limited to small fleets, to [synthetic sites](synthetic-sites.md) and to several machines.

2,000 sites with one order a second, half of them cut off for 15 s, one run each. CPU of the sites and the relay, in µs for each site and second:

| | Before the cut | Its first half | Its second half |
| --- | --- | --- | --- |
| Stream relay | 131 | 151 | 283 |
| Routed cuts | 91 | 86 | 91 |

## A site

A process of 2,500 sites took 102 µs for each site and second, at 0.8 orders a second that moved every site. The profile is flat: system calls 22%,
control steps 15%, the history 14%, the scheduler 11%, growing the stacks of new goroutines 5%.

A site then sends and receives about 2 packets a second each, and writes one reading in two seconds. The kernel's part of that is the 22 µs of system calls, so no change
of the code that keeps real sockets and files gains more than a factor of 4. Moving fewer sites with each order gains more than any single item.

| Change | Gain by itself |
| --- | --- |
| The history encodes a site's four frequent records from a struct with only those fields | 1,403, 1,419 and 1,411 ns a record before; 1,400, 845 and 1,018 ns after, alternating on a loaded machine. That is about 3% of a site. |
| A permanent goroutine for all timers | Not built. It would save at most 5%, and the stall monitor would not see its queue. |
| Huge pages for the heap of a process with 1,000 sites or more | 106, 103 and 90 µs before; 94, 85 and 86 µs after, in the runs below. The three quiet runs suggest 5%; the rest is the host's noise. Memory is unchanged, and the program grows by 0.3 MB. |

Two attempts to measure the last change on a shared machine gave 72 to 119 µs for every variant, in either order.

## 100,000 sites

`benchmarks/faults-100000.yaml` on 32 virtual EPYC cores, with all files in memory, the voters' logs included. The two versions alternated. They include the changes of the leader's
lock and of pooled dispatch, so the difference from a6bdb883 is not that of the harness alone. The scenario's cut also keeps UDP now.

| Huge pages | Verdict | Settling p50; worst of 38, ms | Last lease after the cut, s | Sites; center, µs a site | Wait for the host, core-seconds |
| --- | --- | --- | --- | --- | --- |
| No | None: ended after 175 s, still under load | | | 106 | 972 |
| Yes | Pass | 85; 809 | 10.3 | 94; 76 | 272 |
| No | Pass | 90; 1,015 | 14.9 | 103; 81 | 237 |
| Yes | Pass | 64; 550 | 8.5 | 85; 69 | 9 |
| No | Pass | 71; 469 | 8.5 | 90; 71 | 12 |
| Yes | Pass | 58; 451 | 8.5 | 86; 70 | 3 |

No site process stalled in the five complete runs, and no site lacked a socket. In each, 518 to 1,256 of 9,010 reads failed, and the p99 of reserve changes was 7 to 8 s.
