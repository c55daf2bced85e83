# An open alarm lost its acknowledgement at the upgrade

A model tester of the operator's tools saw an alarm replaced at the upgrade. On real processes, an acknowledged
`schedule_at_risk` became a new, unacknowledged one.

**Cause.** Cluster version 4 names an alarm's subjects. The open alarm had none, so its own subjects counted as a
spread.

**Fix.** The open alarm takes over the subjects if there is one, or if the message is still the first. Several subjects
under a new message still raise a new alarm, since the earlier release may have hidden one behind the acknowledgement.

**Test.** `TestAlarmKeepsItsAcknowledgementAtTheUpgrade`.

**Cost.** It cost nothing measurable.
