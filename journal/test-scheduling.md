# Running all tests on two cores

**Problem.** CI must pass on a new 2-core machine within 15 minutes. The live tests check the product's deadlines in
real time, so they fail when they get too little processor time. Their limits are promises and cannot be relaxed.

Each figure is one run, pinned to two cores of a 32-core machine whose load average was between 20 and 800.

| Option | Result |
| --- | --- |
| `go test ./...`: two packages and two live clusters at a time | Passed in 11 min 8 s from empty caches, without lint or mutants. `internal/sim` took 382 s. |
| All 16 live tests at once | 118 s, and 178 s of CPU time. Five tests failed; see below. |
| CPU-bound packages first, then four live clusters at a time, with the programs built once (chosen) | `internal/sim` passed in 183 s and 193 s. All of CI passed in 11 min 40 s from empty caches. |
| Lint and mutants at low priority beside the live tests | Only reasoned about. Priority does not limit a compiler's disk writes, which delay fsync. |

`make build` used `-trimpath` without cgo and the tests used the defaults, so each dependency was compiled twice, and the
tests ran Pebble with a C zstd that no release contains. Both now use one setting. `go vet` ran three times: alone, in
golangci-lint and in `go test`. It now runs in golangci-lint only. These two gains were not timed separately.

## The five failures at 16 clusters

| Test | Evidence | Action |
| --- | --- | --- |
| Rolling restart: sites in fallback | A SIGTERM took up to 5.8 s and the next came after 4 s, so several voters were down at once. | Starvation. None. |
| Cluster commands: renewal after 10 s | The center had 0.11 cores. The 30 s scenario also ended before the last command. | Starvation. None. |
| Every action: a trigger never fired | The trigger polls the fleet's status for 4 s, and the median read took 1.3 s. | Starvation. None. |
| Recovery: a damaged block was not detected | The slower run made 130 audit records, which filled that block. The test read only readings. | It now also reads the audit log. |
| Separate commands: no collector | A wrong guess in the port locks, below. | Fixed. |

No history of that run that reached the checker violated P1 to P6.

## The last trigger of every-action

"Starvation, no action" was too quick for this test: the trigger failed again in the second CI run, at four clusters, with a
median read of 19 ms. The poll was not the cause. Every node restarts at 48 s, and a new leader waits up to 10 s for silent
sites before it saves a rebalance's goals. Churn always leaves one silent. With free cores the trigger fired at 58.5 to
58.6 s of 60 s (three runs), so an election that is 1.4 s slower fails the test. Four copies on two cores all failed that way.
The scenario is unchanged, and now runs before the other live clusters instead of beside them.
The cause was then fixed in the product: the wait is 3 s, and 10 s only while the fleet is split.

## Ports

Three fixtures bound port 0, closed it and bound it again later, when another process could hold it. All now keep the
listener open or use `internal/loopback`, which locks ports below the ephemeral range. The first lock was the UDP port of
the same number, but the collector binds that for its clock probes. The lock is now an abstract Unix socket.

## Reading a live history

On two cores the recovery test once failed with "invalid character 'w' after top-level value". It decoded the history of
running sites, whose files change in place, so one line could combine bytes from before and after a write. That cause is
inferred; the failure was not reproduced. The test now decodes a file only once two successive reads agree.

## A race in the standby fixture

`TestFailoverUsesOnlyALiveStandby` failed once under load while it injected its fault: `Close` found the socket already closed.
From the source, the fixture closes it as soon as the site does. The test now only ends the stream (fb24097), with the same assertions.

## every-action off target from 50.1 s

On two cores of a busy machine, the fleet was off a feasible target for 4.7 s after all six nodes restarted at 48 s.
Four copies on two cores, at a load average of 50, reproduced it once: 8.1 s from 50.06 s. Another copy missed by 0.07 s
at 32 s, and two passed. No copy violated P1 to P6.

The cause is a lack of processor time. In the failed copy the nodes needed 1.3 to 1.8 s to open their logs and had a first
leader after 4.2 s. Late votes then deposed it, and three more terms cost 1.5 s. With free cores, the same directories
elected a leader 0.2 s after opening. A voter's start takes about 230 ms of CPU time, mostly for TLS handshakes (25%),
replay (20%) and the API's schemas (10%), so six nodes need both cores for 0.7 s. No part is large enough to matter alone.

The test runs before the other live clusters, but `make test` built and ran three more live packages at that moment.
On a small machine they now run one after another. The limits and the scenario are unchanged, so other programs that take
most of both cores can still fail it.

| Part | Two cores | Larger machine |
| --- | --- | --- |
| `runner` | 9.7 min with 4 clusters | 4.6 min with 14 clusters, on 32 busy cores |
| All four live packages | 11.6 min, and all passed | |
| Simulated day and hours | After the other tests | Beside them from 16 cores. The day took 7.9 min on a busy core. |
| Other packages without `dst` | 9 min of CPU time | |

## Two tests that depended on chance

- The recovery test read a corrupt store through its node. Since reads go to the leader, that node's log could still lack
  the recovery when the test checked it. The test now makes it the leader first. A follower finds a corrupt block only in
  a backup, a snapshot or Pebble's own background reads.
- The tariff test's savings were 17% low when its 6 s of discharge ended 0.4 s into a new five-minute interval. Savings
  count only up to an interval's sampled load, and that interval had no sample. A run timed to cross a boundary was 21% low.
  The test now starts clear of a boundary.

## The target of 15 minutes at cluster version 6

**Missed.** `make test` took 21 min 31 s on two cores with a warm build cache, at a load average of 40 to 150 on 32 cores. It used
2,534 s of CPU time, or 98% of both cores, so no schedule is faster. The target allows 1,800 s. Each figure below is one run on that
machine unless it says otherwise, and the same test took up to twice the CPU time at a higher load. No whole run preceded the changes.

| Part | CPU time after the changes |
| --- | --- |
| `runner`, without Chromium | 909 s, a third of it in the kernel |
| `dst`, without its sweeps | 595 s |
| `round` | 346 s |
| All other packages | 510 s |
| Linking, and the Chromium processes that no test waits for | about 170 s |

| Change | Gain by itself |
| --- | --- |
| One Chromium process, with a browser context for each test | A sample of the tests: 45 to 34 s of CPU time |
| Chromium renders no window controls as pages | The same sample: 34 to 18 s |
| The model of calls stops once its order is exhausted, not after two hours | 1.44 to 0.57 s for each of about 80 uses, with the default contingency |
| Placement copies no node status | 12 seeds, three runs each: 10.2 to 10.5 s before, and 9.5 to 9.7 s after |
| `GOGC=800` for the packages on virtual time | Not measured alone. The collector took about a fifth of three tests of `round`. |
| The seed sweeps move to `make test-sweeps`, which CI runs | About 660 of the 1,120 s of `dst`'s profile. It moves work, and saves none. |
| The packages on virtual time run at `nice 19` beside all others | Both cores are busy throughout. The live tests alone use 1.15. |
| Six live clusters instead of four | `runner` took 774 and 779 s. With four, the same tests would take about 1,050 s. |

**Failures.** In the whole run, the three scenarios of 200 sites ran at once beside three others. The median read of `overlapping-faults`
took 195 ms, and its fleet was off target for 4.7 s. It had passed the run before. These three now run one at a time, with unchanged
files. The only other failure was a scenario's own error, which a later commit had fixed.

**Wrong guess.** `/usr/bin/time` showed a third of the browser tests' CPU time, because nothing waits for Chromium's renderers. `perf stat` counts them.

**Not done.** Registering the API's schemas takes 40 to 50% of the tests of `api` and `openadr`, about 30 s. Doing it at the first request
would slow that request in production. The profile of `dst` is flat, and allocation takes a quarter of it. A live cluster's fifth of a core
is spread over its nodes' periodic work. Reaching 15 minutes would take moving scripted simulations or live scenarios out of `make test`.
