# A site that is out of service stops its battery

## The problem

The manual tells a technician to start work at `out_of_service`. That state needed only a setpoint of zero, and a floor
overrides any setpoint. On `zephra demo --sites 60`, a site that charged for a raise was `out_of_service`, and the change
`enforced`, while it ran at -194.8 kW in all three reads over 8 s. With the fix the same steps show 0 W.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Who stops it | The center could lower the floors. That leaves demand limits, backup, probes and a restarted controller's hold. | The controller. One branch precedes every source of power. |
| How the stop travels | A new envelope field is dropped by a gateway of a6bdb883, so a move to one would restart the battery. | An empty power range, which every release relays. An old controller then at least drops setpoints and demand limits. |
| How it is acknowledged | A new status field would change the batch coder between nodes. | Two values of `Limit`, which old nodes relay and show as `other`. An old controller never sends them, so it stays `draining` (`old_release`). |
| A restart | S3 stores nothing, and a controller without floors replaces self-discharge. The SunSpec driver also tests its timer with a charge at each start. | A marker file. The stop is confirmed only once that is synced, and the driver postpones its test. |
| A silent site | Keeping its last state is wrong after a restart on a lost disk, and for a dead controller that is only cut off. | `draining` (`no_contact`). A dead controller therefore never becomes `out_of_service`, which breaks `--wait` for it. |
| A new state for "unconfirmed" | A program that waits until the site is no longer `draining` would take it for the signal. | `draining`, with `drain_cause`. |
| A blackout | Backup would start the battery under a technician's hands. | No backup. A grid-forming inverter needs no command, so an island never counts as a rest, and `stopped_site_running` reports its power. |
| The inverter's own minimum reserve | A raised one may make the device charge. | It is not written during a stop. |
| Out, in and out again | A status of the first stop says nothing while the return is in flight. | The state saves the version of the stop. |
| A restore from before the stop | Its first envelope would start the battery. | The recovered cluster adopts the stop with the floors. |

A rest is at most 1% of rated power, because an idle inverter has its own consumption. The tracker's 0.2% was the first
guess. It must last for the response delay plus the update interval of `W`, 6 s for SunSpec, with no command outstanding.

## What remains

Software is no isolation, and the manual says so. The last section has the cases in which a controller can forget a stop.

## Checks

`dst` fails any command under a stop, and any read that shows a running site as out of service. `verify` fails any power between
such a read and the return. Three mutants cover them. Random seeds found the recharging mutant at seed 4. They had not found the
mutant that shows the state too early after 5 minutes, because few reads fall in that round trip, so a script detects it.

## Independent review

**An empty disk** lost the stop, and the timer test then charged at 6 kW. Replacing a controller is a likely reason for the visit.

| Option | Result |
| --- | --- |
| Postpone only the timer test | The margin for self-discharge starts a charge after 30 s without contact. |
| No power in any boot without an envelope | It gives up S3's hold at every restart in a cut. |
| No power in the first boot of a new directory | The second boot forgets that. |
| Set the marker in a new directory | The status would claim a stop, and a recovery would adopt it. |
| An empty marker until the first envelope (chosen) | The site rests and claims no stop. A recharge that is already running continues, because it shows that there was no stop. |

The cost: a site in service that loses its disk and its contact replaces no self-discharge until contact returns.

**What held on real processes,** in a rolling upgrade from a6bdb883 with three sites that charged at 250 kW. With all voters upgraded, a new
controller stopped, also behind an old gateway. An old one stayed `draining` (`old_release`) with the critical alarm. A killed controller became
`no_contact`, raised no offline alarm, and could be edited and retired. A restarted and a wiped one stayed at 0 W, and all resumed
on their return. While the leader ran a6bdb883, an idle site was shown as `out_of_service` under the old rule, also through an upgraded voter.

**The exit code.** a6bdb883 promised 0 for a saved change, but a technician's script takes it for the signal to start. With a given `--wait`,
`set-service out` now reads the site and exits with 1 unless it is `out_of_service`. The change's state would not do for a repeated key. Without
`--wait` the promise holds, because the default of 0.7 s is shorter than any measured rest.

## An old copy of the data directory

A copy from before the stop has no marker, and neither has the current directory of a site in service. A controller without contact
reads the same bytes in both cases. P1 requires it to replace self-discharge in one, and S5 forbids that in the other. So no rule
that reads only the disk keeps both. The last two options were built.

| Option | What it misses, or costs |
| --- | --- |
| No power in any boot until the first envelope | Nothing is missed. Every restart of the process in a cut ends the replacement of self-discharge. |
| A file that records its own inode and change time | It detects `cp`, `tar` and `rsync`, but not an image of the disk or a spare controller, which a technician is likely to bring. |
| A mark in the inverter's registers | It would cover every host. SunSpec has no point for it, and the idle timer already carries the detection of conflicts. |
| A witness of service in the host's memory, without which no power starts (1b2e6a19) | It closes every copy. But a reboot in a cut, as after a blackout, ends the replacement of self-discharge, and P1 fails after 6 hours. |
| A witness of the stop in the host's memory (chosen) | It misses an old copy together with a reboot. |

The first witness gave up P1 in a common case to cover a rare one, so it was replaced. A controller now has a stop if its disk or its
witness says so, and then writes the missing one. The witness's name depends on the site and the inverter, and not on the directory.

What remains cannot be known: a host without a witness and with a disk from before the stop has never heard of it. That is a rebooted host
with an old copy, or a former host of the same inverter.
