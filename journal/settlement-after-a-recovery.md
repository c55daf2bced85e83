# Settlement after a recovery

Sites send their readings again after a recovery, so settlement took the lost time for fully known. An independent tester
(a model) showed three facts that no reading restores. Each gave rows whose range missed the true energy.

## A clock step

The gateway dates a reading by its age, and subtracts the steps that were accepted since. A backup lacks the later ones.
The size of a lost step can be derived: between a reading in the backup and one that was sent again, the timestamps differ
by more than the site's own clocks do. Its time cannot. A step one second after the backup and one a second before the
loss leave the same backup and the same spools, and each trade in between has different readings.

Settlement therefore compares two pages of readings, at the backup and at the recovery, for up to 9 sites. If at least half
show 4 s or more, each site has its rated power as its range in the lost period. One site with a wrong clock does not decide.
A step that the backup holds needs no evidence, because the new cluster holds it again, and so its acceptance leaves none.

| Option | Why not |
| --- | --- |
| Start the new cluster without the held step | If the clocks are still wrong, calendar time jumps without an operator, and ends limits. |
| Date the readings by the backup's calendar | It is right for a corrected step, but only another guess for an accepted one. Gateways would have to refuse backlogs until the leader has measured the step. |
| Compare the anchors in the control state | They have sequence numbers, and no time of the site's clock. |

None of these was built. The timestamps stay as they are, so exports and earnings have the shift
(`TestKnownIssueReadingKeepsItsTimestampAfterARestoreThatLosesAStep`).

**A corrected step.** If the readings are early by just the step that the backup holds, the clocks were corrected, and calendar time
never stepped. Settlement then reads the meters of the lost period that much earlier. The rows stay `estimated`, because two accepted
steps leave the same readings. The first seconds after the backup, as many as the step, overlap the backup's own readings, and their
energy stays with the trades before it. No time is shifted if the recovery has kept right timestamps from over 30 s after the backup.

**An accepted step** shows as a jump between two sequence numbers, but that jump lies at the backup, whenever the step was.
`restore-loses-step-and-moves-energy` has two sales that are one step apart. With the step after the first, that one is delivered.
With `STEP_FIRST=1` the second is, at the same true time. Both leave the same backup and the same readings, and both runs gave 0 and 1,998 Wh. So any estimate is wrong for
one of them, and a fit to the requested energy cannot choose either. Only sites that saved calendar time with their readings could.

**Earlier backlogs.** A site that was cut off before the backup sends older readings again too. Once a step is found, metering a time in the
8 days before the backup compares each site's readings with its first after the recovery. A site whose readings have the step gets the wide range.

**Unnoticed steps.** If the last minute shows no step, the comparison starts an hour before the backup, which then lacks the readings
of sites that were cut off. That hour is `estimated` too. A step still goes unnoticed after a longer cut of most sites. Two steps that cancel
each other leave the same backup and the same timestamps as none.

## The scope of a lost site

Its energy is the fleet's, so a trade of the fleet gets it while no inner scope has one. Otherwise it could belong to any trade.
None is credited, and each range includes it. The rows are metered again once the site has been added and has sent its readings.

## Reach bounds

The meters cannot tell a stopped region from one that carries an opposite trade. In a time whose bounds may be lost, settlement
attributes each segment with opposite trades a second time, as if no scope could run. The difference widens the ranges.
A sale that its own meters show stays `complete`.

That alone left the stopped sale of the `--discard-telemetry` case at 1,000 Wh in [0, 2,000], although the control log had once held
the answer. The state now keeps the newest 2,000 bounds after their lines are stored. They are used only for discarded time, so
that the second pass of a step back does not get the bounds of the first.
