# Tracking under overlapping faults

## Problem

The simulation should pass 100,000 seeds with every check on. At 323a9ba the tracking check failed 80 of 5,000 `minute`
seeds, and one `day` seed needed 24 GB. Each failure was replayed with every site's true power beside the power at which
the leader counted it. Of the 80, 33 had a running call. In most of the others the leader miscounted a silent site.

## What can a center know of a silent site?

The check answered that from the site's last power, with one special case for each cause: a stop, a slow link, a recharge,
a new base. It knew nothing of timetables, so a controller that stopped before a step was blamed for that step.

| Option | Outcome |
| --- | --- |
| More special cases | Rejected. The first 16 traces already needed five. |
| Excuse a disturbed site's whole rating | Rejected without a trial. It bounds no power. |
| Excuse the difference from what the leader counted | Rejected without a trial. It excuses every miscount. |
| Derive the bound from the messages that the run delivered | Chosen. |

The simulation records each status that reaches a node and each committed envelope, and drops them once a leader has had
time to replace them. A site's power may differ from this evidence only through an event that no center can observe:

| Event | Bound |
| --- | --- |
| The controller stopped or restarted, or the battery changed | Its power less its statements. After its lease, only a recharge or a demand limit counts. |
| An envelope arrived, and no later one can | What it would now state, less what it stated |
| An envelope has not arrived | Its timetable, for 1.2 s of a working leader, or while the link is slow |
| Its node and the leader were both lost within 3.2 s of its last status | Zero, and what the log holds |
| The last Receipt may be lost | Its statement, 2.4 s earlier or later |

A recorded history has no statements, so `zephra verify` keeps the special cases.

The first version was too lax, and a mutant showed it. A site that states power beyond its lease failed 7 of 300
single-fault seeds under the old check, and only 2 under the new one, which trusted a stopped site's statement for ever.
With the end of the lease it is the same 7 again. That mutant and two others now run against `TestTrackingThroughLongCuts`.
The default 100 single-fault seeds detected neither it nor a site that drops its setpoint with its connection.

## Other errors of the check

- A silent site whose timetable might hold a change was expected to make up for anything that other sites did later.
- An import that no setpoint could end had 0.6 s to be exact. Its size now has the 3 s of any other error.
- A share counted as the center's choice to charge, although the charge had covered it when it was chosen.
- A new leader had no time to gather statuses, and a second fault hid a slow node's running write.
- A charge order could not give way to charging for the reserve at the same power.
- Beside a call: a region could carry a signal that was suspended with its order, an ended call's unused energy counted as
  spare, an earlier surplus hid a later shortfall, and trades could not stop for their last 3 s of energy.

Capping a call's energy at its due energy each second was wrong. The call then always seemed behind, which excused any
excess. A surplus is now dropped only when a shortfall begins. A review then found four corrections that bounded no power:
any share after a battery event, any power of a site at a limit or after a recharge, and the energy of a call that had
released none. Each now has a bound.

## Faults of the product

| Fault | Seed, at the commit that showed it |
| --- | --- |
| A new leader counted its own record of an earlier boot, although the log had a newer one | 664 |
| A recharge at the power of the setpoint was stated until the battery was full | 6913 |
| A charge command ignored losses, so it ended early and then tapered, against the statement | 5120 |
| A refill under an order switched its demand limit off and on in every round | 6894 |
| A share was granted against charge that the site had discharged since its status, or that it doubted | 10984, 34452 |
| An islanded site with a demand limit was told to charge | 37674 |
| After a restart of the center, a retired site's recharge was counted for minutes | `hour` 15 |
| A region whose discharge a call had suspended charged, to offset silent sites or in a ramp | 53469, 72642 |
| A region kept a step that had made up for a silent site, after that site's return and the withdrawal of another scope's change | 723 |
| A site got a new demand limit as its uplink failed. The leader restated its setpoints, but not its plan | 11782, 71235 |
| The active commitment stayed 259 Wh short: buffers covered it, so no site charged, but each was below the allocator's step | 18443 at 45263c7 |

## Rates

Most rows are new ranges of seeds, because any change of behavior changes what a seed does. Other work landed between the
rows, above all on calls and sales, so a row does not show the gain of one change.

| State | Failed | With a running call |
| --- | --- | --- |
| 323a9ba | 80 of 5,000 | 33 |
| The bound from messages, first version | 24 of about 2,050 | 11 |
| The first four fixes of the product | 26 of about 4,000 | 22 |
| Fixes of calls and of shares | 30 of 8,000, two of them for P4 in a change of calls that was then corrected | 25 |
| No charging in a suspended region | 21 of about 5,400 | not counted |
| feee2be, with the corrections beside a call | 7 of about 4,000, from seed 0 again | 3 |
| a74d2b4 | 25 of 10,000 | 12 |
| 45263c7 | 84 of 40,000, and one for convergence | 46 |

Of 20 `hour` seeds near that commit, none failed. One `day` seed passed in 190 s and 2.3 GB.

## Cost

The simulator's profile is flat. Allocation takes a third, and no function of the product more than 13%.

| Change | Effect |
| --- | --- |
| Placement sorts pointers | 30 seeds took 11.0, 12.0 and 13.5 s of CPU, against 14.5, 15.2 and 13.8 s, on a busy machine |
| One process for each core, instead of one thread | 0.37 instead of 0.5 s a seed, in one run |
| Limits are recorded to 0.01% of a battery, and the heap has a limit | One `day` seed takes 2.1 instead of 24 GB |
| A call's energy continues from a checkpoint | Integrating it from its start was 176 of that seed's 393 s |

The first guess for the slow `day` was the scan of all claims. It did not show in the profile.

## Still open

100,000 seeds do not pass. At 45263c7 about a third of the failures are a call that runs on, or catches up, for 3 s or more
after it has had its energy. The center counts too little while it has no leader, in three ways:

- Calendar time does not make up the gap during a call. In seed 103022 at a74d2b4, 13.9 s counted as 10.1 s.
- A new leader's first sample stands for the whole gap, although sites are still returning (64686).
- A gap beyond the time in which sites surely follow their timetables counts as nothing (107819).

Each errs toward delivering too much. The fix is probably to save the sites' registers with the call, so that a new leader
can correct the samples of an earlier one.

These causes are rarer:

- The simulation loses frames on a degraded connection, which TCP does not. The site then counts as unresponsive, or keeps
  its old setpoint, until a later report or renewal (40649, 104184).
- The check holds a silent site at its last power, although its timetable made up for another site's statement (73052).
- The check measures later changes from the newest silence, so an older timetable must make up for some (2967).
- The check dates a cancellation at its answer, so it can take a cancelled order to have started (64281).

Trades that yield more than a sale or a call needs, a lease that ends seconds before its statement says, and steps
during an outage of the center were seen but not traced.

At cd3dfde, 191 of the seeds from 100,000 to 199,999 fail, all of them in tracking alone.

With tracking on by default, one of the seeds from 440 to 449 failed it at 687e18e. That batch is the control run of a mutant, so
the mutants' seeds run without tracking, as they did before. The seed's failure is open like the others.
