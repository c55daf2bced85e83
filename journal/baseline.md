# The baseline

The tag `baseline` is commit 7d743f1. It is where the main job first ran from start to finish with 4,000 site processes.
It has one connection and two goroutines for each site, and every setpoint in the log. No speed work precedes it.

One run of each scenario, on a 32-core AMD EPYC virtual machine that was also compiling and testing:

| Scenario | Delivery p50 / p99 ms | Apply p50 / p99 ms | Reserve change p99 ms | Read p99 ms | Center cores | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| steady | 42 / 119 | 24 / 108 | 200 | 46 | 2.85 | 7 of P5 |
| regional-cut | 37 / 127 | 21 / 94 | 203 | 35 | 2.76 | 7 of P5 |
| mass-reconnect | 40 / 279 | 22 / 87 | 206 | 36 | 2.90 | 2 of P5 |
| leader-crash | 73 / 409 | 41 / 351 | 403 | 177 | 2.51 | 12 of P5 |

## What went wrong on the way

**The first run with 4,000 processes did not start.** Each had 7 or 8 threads, and `pid_max` is 32,768. Lowering
GOMAXPROCS in `main` is too late, so it is now set in the environment.

**The baseline understates the staleness of stored readings by up to 44 ms.** The first guess was clock drift over the
time in the spool. Adding the drift bound took `steady` from 659 violations to 7, so that was only one cause. The other
was that the age came from calendar time, which two nodes estimate with different transit delays. The store had dropped
the site's monotonic sample time to save space. It now keeps it, rounded down to 100 ms, and the age is derived from the
live status and that time (d8f04e1).
