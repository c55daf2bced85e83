# Command times at 4,000 and 40,000 sites

The limit is 1 s for a command and 5 s for an import. Commands ran three times against `zephra demo` with output to a pipe, and changes with `--wait 0`.
Imports and bulk tokens ran once. The 32-core machine was shared, with load averages of 80 to 380. The smaller fleet had 4,000 live sites. The larger
had 40,000 registered sites, 1,000 of them live: a demo with 40,000 live sites in 800 processes was not ready after 120 s, at a load average near 1,000.
Replica changes, restores and offline commands were not timed.

| Command | 4,000, before | 40,000, before | 40,000, after |
| --- | --- | --- | --- |
| `sites add`, default wait | 2.05 to 2.11 s | 2.03 to 2.04 s | 0.02 to 0.03 s |
| `sites list --all` (alternating at 40,000) | 0.41 to 0.53 s | 1.47 to 1.48 s | 0.58 to 0.70 s |
| `sites list --all --json` | 0.38 to 0.44 s | 0.85 to 1.13 s | 0.92 to 1.03 s |
| `sites create-tokens --new` | 0.46 s | 1.46 s | 1.23 s |
| `reserve set --region`, 30% of the fleet | 0.31 to 0.64 s | 0.33 to 1.20 s | 0.28 to 1.21 s |
| `sites import` | 0.32 s | 0.63 s | 0.50 s |
| Slowest other command | 0.56 s | 1.16 s (one order, default wait) | 0.45 s |

- `sites add` waited 2 s for a site that had yet to enroll. It no longer waits by default.
- JSON looked like the cost of `sites list --all`, but `--json` was faster than the table: `tabwriter` made a system call for each cell. One buffer removed 0.8 s.
- A standby report of 132,000 one-minute rows took 1.1 to 1.5 s, so a report now has at most 50,000. Reading 93 days of synthetic records takes 0.45 s.
- The slow `reserve set` followed another lowering. That matches the minimum interval between contact probes, 1.2 s at 40,000 sites.
- Three bulk commands still reach 1 s at 40,000 sites. Lists would be slower with every site live, because each row then has a reading.
