# The deterministic simulation

## Problem

A scenario with real processes covers about a minute per minute and cannot be replayed. The ledger's risks are in rare
interleavings and in states that take hours to reach. The budget was 100,000 seeds in about 10 minutes on 10 cores:
60 ms for a seed.

## Options

Only the chosen options were built. The others were reasoned about.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What runs | The pure packages, behind small drivers that mirror `center`, `consensus.Group`, `gateway` and `siteruntime` | The real runtimes under `testing/synctest`: it gives virtual time, but goroutine order is not seeded, and TLS and Pebble exceed the budget. |
| Consensus | The real Raft replica in every profile | An ideal log for long runs. Heartbeats are most of the cost of a day, but it would be a second driver, and defect 5 was between Raft and the sites. |
| Floors in a 70 s run | Batteries that empty in 36 to 90 s | Starting every battery at its floor, which never covers "charge, then move the share". The price was defect 6, which no real battery can have. |
| Checker | Checks at each step, which stop at the first violation | Package `verify`: it needs the whole history in memory, and allows for uncertain instants that are exact here. |
| Where the client's energy ends | The active base that the center publishes, itself checked against the battery | Deriving it from the site alone. A site may skip the versions that lower and then raise its base, so the two would differ without any fault. |
| Telemetry | The production state of one site (deduplication and totals) behind an ideal log that can fail either way | The Pebble store and a second Raft group for each voter. |

A profile of the first version showed 36 ms a seed, 32% of it in allocation and no single hot function, so it was not tuned.
On a heavily loaded machine, one process with 10 threads got about 6.5 cores and took about 68 ms a seed. Ten processes
with one thread each got 8.3 cores and took under 40 ms. The probable cause is garbage collection waiting for descheduled threads.

## Defects found

Frequencies are those of the version that found each defect. Any change of the code changes what a seed does, so
each defect has a direct regression test.

| | Defect | Frequency | Fix | Test |
| --- | --- | --- | --- | --- |
| 1 | A saved client reserve stayed pending forever. Base plus share exceeded the battery, the excess was needed for the contingency, and the fleet had no room to replace it. | 12 in about 1,160 seeds | A contingency beyond capacity yields to the base. The commitment never does. | `TestContingencyYieldsToBaseAtFullSite`, `TestShareAboveLimitIsWithdrawnIfContingencyExceedsCapacity` |
| 2 | An expired site that had lost energy was renewed one entry before its loss was counted, so the enforced total was too high. | 7 in about 1,160 | The renewal carries the acknowledgement. | `TestRenewalOfExpiredSiteCountsItsLoss` |
| 3 | A failed battery confirmed a new share. A site repeats its last held energy for 3 s, and in `overlapping` accounting the same energy covers a share below the base. The active commitment rose above what the fleet held. | 1 in about 1,160 | An acknowledgement at unknown charge can only lower. | `TestUnknownChargeConfirmsNoRaise` |
| 4 | A retirement removed capacity that a pending commitment or a pending base needed. Both stayed pending forever. | 2 in 4,000 | It is refused, like any other target beyond capacity. | `TestRetirementKeepsCapacityForCommitment` |
| 5 | A follower that heard the leader, but was not heard, kept its sites. They went to fallback although all other nodes were healthy. | 18 in 1,000 | A follower sends a read every second, and stops serving after 4 s without an answer. A flag in the heartbeat would have changed the wire format. | `TestFollowerWithOutgoingCutStopsServing` |
| 6 | A 4 s discharge on a slow clock ended 1.4 Wh below the floor of an 80C battery. | 1 in 40,000 | The guard band is at least 1% of one command's energy. Nothing changes below 20C. | `TestGuardBandCoversClockDriftOfFastBattery` |
| 7 | One slow Welcome set a receipt timeout of up to 23 s for the life of the connection. A later cut from that node alone then outlasted the lease. | 1 in about 4,000 | The timeout uses the connection's shortest round trip. | `TestSlowWelcomeDoesNotDelayLaterFailover` |
| 8 | The predicted peak shaving of a retired site counted toward orders. One order stayed 19% short for 6 minutes. | 1 in at least 9,000 | A retired site's fallback power is not counted. | `TestPeakShavingOfRetiredSiteCountsTowardNoOrder` |
| 9 | A nearly full site above its demand limit caused 30 log entries a second: each acknowledgement shrank its charge range, which caused the next envelope. | Seen in one trace; no check bounds the entry rate | The running power may continue. That seed fell from 2,882 entries in 160 s to 602 in 132 s. | `TestChargeAboveDemandLimitDoesNotTaper` |
| 10 | With a pending floor above its capacity, a full battery self-discharged by up to 0.75 guard bands before it recharged. | 1 in about 8 day seeds | It recharges after one deadband. | `TestFloorAboveCapacityKeepsBatteryFull` |
| 11 | The fix of defect 10 was too narrow: a restarted controller, which knows no floor, let a full battery fall in the same way. | 2 in 39 day seeds | The recharge threshold is never clamped to capacity. | `TestRestartedControllerKeepsBatteryFull` |

Defects 5 and 7 went undetected in 44,000 seeds of the first version: fallback is safe, and everything converges once
faults stop. They appeared when runs gained a last phase with one fault that never ends.

Defect 1 also changed the allocator's property tests. They asserted that no bound that is met is ever given up, which
is the rule that caused it. They now exempt a contingency that the sites' limits cannot hold.

## Two wrong checks

One day-long seed reported a charge 0.007 Wh below a pending floor. The site had restarted without contact, so it knew no
floor and held its charge within 0.75 guard bands, while the checker let the pending floor follow each maximum. A
pending floor now rises only while the controller has an envelope. An active floor binds as before.

A related limit was only reasoned about. A restarted controller holds the charge that it finds, so self-discharge during
several downtimes without contact in between can add up. The guard band covers their sum, not each of them.

One seed in about 30,000 reported a fallback during the last phase. That fault had started 22 ms after a site applied
its first new lease, and blocked the acknowledgement. The leader then restored the last acknowledged lease, as designed,
and that lease was almost over. The cluster had not converged. Convergence now also requires the acknowledgement, and
the check of the last phase is unchanged.

These two changes and the one for defect 1 had a second review, independent of their author. None relaxes an active
floor or the commitment.

## A check that was weakened, and restored

In 100,000 seeds at 531a356, seed 27674 reported P1. A controller crashed during a discharge, the charge then stepped
down by 60%, and the command ran on until its lease ended. At 43C that emptied the battery, client reserve included.
The check allows 4.1 s for a command that was computed before a loss. Commands had been lengthened to the lease's end,
so that dispatch could predict stopped controllers (promise-check.md).

The first response (571c27c) excused the running command until its own end. That was wrong: the check had found a real
increase of the exposure, from 0.06% to 0.4% of a 2-hour battery, and it had been accepted for the sake of delivery.

cddfc22 restores the check unchanged and limits a discharge to 4 s again. With the restored check, the seed fails before that
commit and passes at it, with the same crash and step. silent-site-dispatch.md has the effect on delivery.
One seed in 100,000 is too rare to guard a rule, so the simulation now also checks the timeout of every discharge command,
and the long command is one of the mutants.

## What it cannot detect

Twenty single-line defects were injected, one at a time, into the rules L1 to L6, E1 to E5, S2, S3, R1, R2, T1, T2 and T4.
The 300 default seeds detected 19. Removing the anchor comparison of L4 went undetected: one lease round is in flight at
a time, so an expiry does not follow a renewal that its planner had not seen. Voting below the floor of R2 was detected
by only 2 seeds. Both rules have direct tests.

## Results at 899d320

| Profile | Seeds, from 0 | Commit | Violations | Virtual days | Events | Elections | Expiries |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `minute` | 100,000 | `899d320` | 0 | 112 | 3.5 billion | 453,185 | 69,557 |
| `hour` | 100 | `899d320` | 0 | 5 | 0.14 billion | 2,883 | 5,533 |
| `day` | 10 | `899d320` | 0 | 10 | 0.28 billion | 502 | 1,487 |

To repeat a row, check out its commit and run `make seeds` with its `PROFILE` and `SEEDS`. On linux/amd64, 5 cores run
about 4,000 `minute` seeds a minute.

## The checks and their tolerances

The ledger supplies only claims: the active commitment, accounting mode, bases and counted shares. The evidence is each
battery's true charge, the envelopes that sites applied, and true time. Charge is piecewise linear, and the checks
run before each change of a trajectory, at each envelope and at each commit.

| Promise | Check |
| --- | --- |
| P1 | Charge is at or above the active floor, which restarts from the charge 4.1 s after an injected loss. No discharge command lasts longer than that. |
| P2 | The shares that batteries hold under their applied floors sum to the active commitment, less what injected battery faults took. Each site holds what the ledger counts for it, and a loss is counted by the first renewal that is anchored 10 s after it. No expiry precedes the end of a lease. |
| P3 | All nodes apply the same entries, after a majority has saved them. A term has one leader. Versions at a site increase, across restarts too. A change has one outcome, and reads are linearizable. A change shown as enforced is enforced. |
| P4 | A site is in fallback 30 s after its anchor, and then discharges only to hold its demand limit. A renewal had recent contact. A lowering had contact after its request, and no split. |
| P5 | No node understates the age of a status. |
| P6 | Energy in a site's active base never counts toward a stacked share. A reading is stored once, and leaves the spool only when stored. Totals never exceed the meters. |
| Tracking | With the test flag `-tracking`, power is sampled every 100 ms and judged [as in a scenario](../docs/history.md#tracking). An order counts from its commit. A site counts as out of contact while it has no prompt path to a leader, for at most 10 s after a fault. Its steps of the 2.6 s before that are in doubt. |

After the last fault, a run must converge:

1. Within 90 s, the replicas have equal states, every change has an outcome, every site has acknowledged a new lease, and every
   reading that no disk fault erased is stored, with totals equal to the meters.
2. Within 90 s plus three charge times, the active commitment is met as far as capacity allows, and each order is delivered
   within 1% plus 0.1% of rated power unless the batteries are at their limits. Within as long again, nothing is pending, the
   contingency is met as far as capacity allows, and no region holds a surplus above 1%. Orders and plans that delay this are removed first.
3. In a quarter of the seeds, one fault then starts and never ends. The unaffected sites must keep their leases,
   replace the lost reserve and deliver a new order.
