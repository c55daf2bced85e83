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
