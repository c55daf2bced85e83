# A restore dropped a stop behind another one

Found by an independent tester (a model). The backup held a stop that had been resumed since, and lacked a later one.
When the operator repeated the resumption, the battery discharged 250 kW.

The recovery adopted no stop of a site that any saved stop blocked. A lost change of the service state hid a stop too,
because a status has one kind. It now adopts both. Shown by `TestRecoveryAdoptsAStopBehindAStopThatHasEndedSince` and
`TestRecoveryAdoptsAStopBehindALostServiceState`.

Cost: after a recovery under a stop, the operator resumes two stops.
