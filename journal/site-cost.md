# The cost of a simulated site, and starved site machines

## Problem

In a run of 100,000 sites, each site machine had 7,500 sites in eight processes on three cores. The machines were 65 to
99% busy, over half of it in the kernel. The checker reported 24 violations of P4, 85 of P5 and 39,351 late renewals.

I traced one of P4. The site's lease ended at about 103.1 s, and its timer ran at 107.5 s. Earlier one of its steps had
taken 4.1 s. That is starvation. The violations of P5 also showed [a fault of the product](reading-dates.md).

## Steady cost

One process ran 1,000 sites over the reference link, with 0.5 orders a second. The builds ran side by side three times, on
32 cores at a load of 90 to 150. CPU is the process's own over 20 s. Each row adds to the one above.

| Change | µs for each site and second | Context switches a second | Settling p50, ms |
| --- | --- | --- | --- |
| Before, with three processors | 163, 152, 146 | 1,865 to 1,977 | 109, 98, 148 |
| One processor | 118, 123, 121 | 1,034 to 1,103 | 148, 124, 300 |
| The spool's newest segment stays open; handshakes queue | 118, 107, 109 | 1,022 to 1,120 | 152, 136, 195 |
| Not kept: the process sleeps for 7 of each 8 ms, to batch its events | 105, 109, 101 | 453 to 507 | 661, 492, 338 |

A lone process is slower with one processor, because its sites then take an order one after another. So a process loses
processors only to the other processes of its machine, which take the same order at the same time.

The last row was a crude trial for an event loop that polls. It gained at most a tenth, so the loop was not built. The
remaining profile is flat: sending 12%, the scheduler 14%, history 9%, control steps 8% and reading sockets 7%.
Encoding the history by hand could save 6%, and would state each field twice.

A site has 40 KiB of live heap and about 30 KiB of stacks. With `GOGC` at 100 and not 300, a process peaked at 130 to 132
MB and not 181 to 202. Its start took 4.6 to 4.7 core-seconds and not 4.3 to 4.6, and its worst settling was 185 and 212 ms
and not 164 and 167. Cores limit the site machines and memory does not, so 300 stays.

## The start

A site made about three handshakes, which were most of the 4.4 ms that it used in its first 10 s. All of a process's
handshakes were runnable at once, and a step that was preempted waited behind them. These runs gave the process a third of
a core. The first and the last two rows ran side by side four times. The second row is from four earlier runs.

| Handshakes | Longest step, ms | Latest tick, ms | Last first lease, s |
| --- | --- | --- | --- |
| Unlimited | 574, 376, 670, 503 | 727, 557, 398, 536 | 11.5, 9.5, 13.0, 10.8 |
| One computes at a time | 335, 267, 715, 1,077 | 207, 103, 364, 355 | 9.0, 9.9, 8.7, 23.1 |
| The same, and each yields first | 26, 28, 43, 73 | 64, 79, 173, 119 | 8.7, 6.0, 9.5, 7.6 |
| The same, and started ones go first (chosen) | 28, 17, 32, 52 | 66, 57, 85, 86 | 7.2, 6.5, 5.5, 8.0 |

I expected the limit alone to be enough. But Go runs the goroutine that a release wakes next, so the chain of handshakes
kept the processor, and one run had stalls of 3 s. With the yield alone, one of four earlier runs needed 34 s for its last
lease, probably because new attempts delayed the started ones until those timed out.

## A verdict for starved machines

| Option | Outcome |
| --- | --- |
| Excuse a stalled site like a paused one | Rejected. A run could then pass because its machines were slow. |
| Any stall makes the run invalid | Rejected. Correct runs on a busy machine would fail, and a broken floor would be hidden. |
| The kernel's wait time of each thread | Reasoned only. It misses the process's own run queue, and time that the host took. |
| Invalid only if stalls can explain every violation | Chosen. It can only turn exit code 1 into 2. |

A real run with one of two processes stopped for 12 s had 50 late renewals, 4 refusals and a tracking violation, and was
reported as invalid. The rule sees only the 100 listed violations of each promise, so with more of P4 the run still fails.
