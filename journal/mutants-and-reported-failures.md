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

## Reports and their tests

Each row is a public report and the test of the same situation here. Run one with `go test ./... -run NAME`.

### Leases and replication

| Report | Situation and required result | Tests |
| --- | --- | --- |
| [etcd 15247](https://github.com/etcd-io/etcd/issues/15247) | The leader's disk blocks for 45 s. It stops leading, and expires no live lease when it leads again. | `TestLeaderWithBlockedDiskExpiresNoLiveLease` |
| [etcd 20590](https://github.com/etcd-io/etcd/pull/20590) | A renewal, an expiry and a replacement commit in all six orders. The renewed site is leased in the ledger. | `TestRenewalSurvivesExpiryAndReassignmentInEveryOrder` |
| [etcd 11456](https://github.com/etcd-io/etcd/issues/11456) | A grant arrives up to 120 s late, and repeatedly. The lease ends at the same time. | `TestDelayedOrReplayedGrantEndsWithItsAnchor` |
| [etcd 9888](https://github.com/etcd-io/etcd/issues/9888) | Leaders last 20 s while a site is cut off. Fallback, staleness and expiry are on time. | `TestLeaderChangesDoNotPostponeExpiry` |
| [storm 3583](https://github.com/apache/storm/pull/3583) | An old follower, a former leader or a restarted node takes over. None expires a lease early. | `TestLongRunningFollowerAndFormerLeaderWaitAFullLease`, `TestRestoredReplicaWaitsAFullLease` |
| [cockroach 123442](https://github.com/cockroachdb/cockroach/pull/123442) | A shorter grant, then a failover, leaves the expiry unchanged. The duration is no setting here, so the grant has an older anchor. | `TestShorterGrantDoesNotAdvanceExpiry`, `TestSiteLimitsTheDurationOfAGrant` |
| [cockroach 101836](https://github.com/cockroachdb/cockroach/issues/101836) | Reports of 1,200 sites arrive after their shares were replaced. They add nothing to the count. | `TestDelayedReportsReviveNoExpiredShare` |
| [etcd 20418](https://github.com/etcd-io/etcd/issues/20418) | A paused and replaced leader receives old heartbeat replies. Its next read includes its successor's write. | `TestResumedLeaderServesNoStaleRead` |
| [etcd 13766](https://github.com/etcd-io/etcd/issues/13766) | A rebalance loses power after each log write (8 sites), or restarts from a checkpoint at each entry (4,000 sites). It finishes with equal ledgers. | `TestPowerLossAfterEachLogWriteOfARebalance`, `TestCheckpointAtEachEntryOfARebalanceGivesTheSameLedger`, `TestSavedWritesSurvivePowerLoss` |
| [etcd 10817](https://github.com/etcd-io/etcd/issues/10817) | A voter returns without its log or its vote. It neither panics nor votes twice, and saved entries survive. | `TestOldDiskDoesNotElectLaggingVoter`, `TestRestartedVoterVotesOnlyAboveFenceTerm`, `TestVoterRecoversFromDamagedDisk` |
| [kubernetes 48638](https://github.com/kubernetes/kubernetes/issues/48638) | A connection drops either direction without a reset. The site moves to another node and keeps its lease. | `TestSiteLeavesSilentConnectionWithinItsLease`, `TestSitesLeaveNodesThatResetRefuseOrFallSilent`, `TestUnansweredDialNeitherBlocksNorIsAbandoned` |
| [kubernetes 65954](https://github.com/kubernetes/kubernetes/issues/65954) | 30% of the site processes reconnect at once with backlogs. No other site falls back, and every reading is stored. | `TestSmallScenariosKeepEveryPromise/mass-reconnect` (40 sites); [once with 4,000 and a CPU limit](mutants-and-reported-failures.md#reconnects-under-a-cpu-limit) |

### Batteries and meters

| Report | Situation and required result | Tests |
| --- | --- | --- |
| [batpred 3313](https://github.com/springfall2008/batpred/issues/3313) | Full discharge is ordered at the floor, or just above it before the controller pauses. The floor holds. | `TestFullDischargeAtTheFloorMovesNoEnergy`, `TestFloorHoldsIfControllerIsPausedJustAboveIt` |
| [emhass 749](https://github.com/davidusb-geek/emhass/issues/749) | A reserve rises during a planned discharge. The site stops, and so does the next plan. | `TestRaisedFloorIsRecordedOnlyAfterDischargeHasStopped`, `TestReserveRaisedWithinASlotChangesItsSetpoint` |
| [sungrow-hass 191](https://github.com/KRoperUK/sungrow-hass/pull/191) | The link or the controller fails during a discharge. The setpoint ends, and a restart does not resume it. | `TestSetpointEndsExactlyWithTheLease`, `TestBatteryStopsWithoutItsController`, `TestRestartRevivesNoLease` |
| [tesla 475](https://github.com/alandtse/tesla/issues/475) | One charge sample is 0 or 0xFFFF. It is flagged, starts no recharge, moves no share and keeps the plan. | `TestLoneBadChargeStopsDischargeAndKeepsHeld`, `TestLoneInvalidChargeMovesNoShare`, `TestLoneInvalidChargeKeepsThePlan` |
| [Zendure-HA 1655](https://github.com/Zendure/Zendure-HA/issues/1655) | The charge steps below the floor. Discharge ends, the count falls, and the commitment is met again within 10 s. | `TestLastingLossOfChargeLowersHeld`, `TestOtherSitesCoverAStepDownOfCharge` |
| [emhass 390](https://github.com/davidusb-geek/emhass/issues/390) | A site starts below its floor. It reports its true charge, and both it and its plan recharge. | `TestSiteBelowItsFloorRechargesAndShowsTheShortfall`, `TestReserveRaisedWithinASlotChangesItsSetpoint` |
| [evcc 30592](https://github.com/evcc-io/evcc/pull/30592), [sem 782](https://github.com/traktore-org/sem-community/issues/782) | Registers dip, reset and wrap, and readings arrive in any order. No energy is added. If the device does not mark the jump, the energy of a few ticks is lost. | `TestMeterDiscontinuitiesAddNoEnergy`, `TestMeterFaultsAddNoEnergy`, `TestResultsDoNotDependOnOrderRepetitionOrBatching` |
| [OpenEMS 3798](https://github.com/OpenEMS/openems/pull/3798) | 1,200 shuffled backlogs arrive twice. Each reading is stored once, and the newest is unchanged. | `TestBacklogsReplayedTwiceOutOfOrder`, `TestNewestReadingNeverRegresses` |
