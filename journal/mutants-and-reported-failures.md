# Mutants and reported failures

## Problem

A passing check says little until it has been seen to fail, and random faults cover only what their generator and
checks describe. So each safety rule is broken on purpose, and schedules that broke other systems are repeated exactly.

## How to break a rule

Only the last option was built. The others were reasoned about.

| Option | Assessment |
| --- | --- |
| Switches behind a build tag | They survive refactoring, but every safety check gains a branch that disables it. |
| A mutation tool that flips operators | It finds untested lines, but its mutants do not correspond to rules, and each survivor needs review. |
| Patch files on a copy of the tree | Their context lines go out of date faster than one expression does. |
| Single replacements through `go test -overlay` (**chosen**) | No production hook. 42 mutants took 41 s, six at a time, and 216 s of CPU time on a loaded machine. |

The cost is coupling to source text. One replacement stopped matching at the first rebase, so a check without any
compilation (0.06 s) runs with the ordinary tests.

- No seed is stored, because any code change alters what a seed does. The runner tries batches of 10, up to 2,000. In
  the first run every simulation mutant failed by seed 15, except "contact before the request counts" (seed 147).
- Each mutant names its failure, and the failing run is repeated on the original code. Otherwise an unrelated
  failure would count as a detection.
- Reading the messages showed two weak detections among 42 passes. "Older version" failed on an *equal* version. "Ledger ignores
  the commitment" was still refused, by the contingency check, with another error. Both mutants were narrowed.
- The simulation does not test a second safeguard while the first works: a correct allocator rarely proposes what E3 must
  reject. Such mutants use direct tests, and one breaks both layers to show that the P2 check fails.
- No mutant runs on real processes, where a scenario takes over a minute. The history checker is shown to fail by
  constructed histories only (`internal/verify/promises_test.go`).

## What the reported failures found

Several existing tests covered one side of a case only, such as the site but not the center. Both defects were
in such gaps. Neither breaks a safety rule, so the simulation's checks accept them.

| Case | Defect | Fix |
| --- | --- | --- |
| Power loss at each write of a rebalance | The new leader saved goals 20 ms after its election, when it had heard from no site. Silent sites keep their shares, so the rebalance finished with none moved. | A new leader waits up to 10 s for silent sites before it saves goals. It covers deficits meanwhile. |
| One charge sample of zero | The site filtered it, but the center took its flag for a failed battery. It replaced the site's pending share. A search for the flag found that it also removed the site's plan, demand limit included. | Both use `Status.HasLastingChargeFault`, which follows the site's own 3 s filter. |

Waiting for the end of any split before saving goals was rejected without a trial: a regional cut would block
rebalances elsewhere for hours. A rebalance still skips sites that are silent when its goals are saved.
One refused command still moves a pending share, because a status does not say how long a device fault has lasted.

One wrong guess: after a blocked disk resumed, the node seemed never to rejoin. The test had released two of the blocked
writes, and telemetry had blocked more.

## Reconnects under a CPU limit

One run of `scenarios/mass-reconnect.yaml` (4,000 site processes), before the fixes above. `taskset` confined all three
nodes to the same 2 cores of a 32-core machine whose load average from other work was 75 to 97.

| Result | Value |
| --- | --- |
| Violations; lost or duplicated readings | 0; 0 of 257,798 |
| Fallbacks | 1,200, all in the region that was cut off |
| Leases and backlogs restored after | 1.8 s and 2.5 s |
| Center CPU; delivery p99 | 1.40 cores; 503 ms |
