# Stalls of simulated sites on separate machines

## Problem

In [three runs of 250,000 real sites](real-sites-250000.md), 35 to 54 of the 250 site processes stalled for up to 3.4 s. A machine with two cores ran ten of them.
The suspects were the hosts, garbage collection, ten runtimes on two cores, page faults of the growing history, and timers or spool writes that coincide.

## It was the hosts

Each machine's `vmstat` has a row every 5 s. These are its percentages over 350 s of the load, in the runs with seeds 12, 13 and 14.

| Site machine | User and system | Withheld by the host | Highest withheld in a row |
| --- | --- | --- | --- |
| The quietest | 21, 19, 22 | 0, 0, 6 | 9, 8, 62 |
| One of the worst | 21, 21, 21 | 37, 48, 28 | 75, 82, 73 |
| Another | 32, 32, 30 | 35, 38, 23 | 62, 60, 60 |

No site machine was over a third busy. The withheld time belongs to a machine and not to a run, and it does not correlate between machines.
The last stall of seed 12 and its first late renewals, at 169 s, were on a machine that then lost 75% and was 4% idle.
The center suffers too: a voter lost 27%, a gateway machine 47%, and the operator 28% while it was 8% busy.

Ten processes of 1,000 sites on two cores of one machine, with one order a second and the history in memory, gave this:

| Suspect | Measured under load |
| --- | --- |
| Any stall, at a resolution of 20 ms | At most 0.19 s. Each order delayed timers by 50 to 100 ms, while both cores applied it. |
| Garbage collection | Five cycles of a process in its first 13 s, and none in the next minute |
| Page faults | 600 to 700 a second in all |
| History; spool | 9%; 4% of the sites' CPU time |
| Growing stacks | 13% |

So a site machine should have four cores for each 10,000 sites, and a machine that loses over 10% should be replaced before the run.

## Growing stacks

Each timer runs on a new goroutine, whose stack doubled several times in a control step. It now grows once, while it has few frames to adjust.
