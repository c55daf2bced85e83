# A cancelled replacement left the two logs with different voters

ID: core-3

- **Found by** a model tester, whose new machine reached only the telemetry leader.
- **Cause.** Each log advanced a change by itself, and the commands looked only at the control log.
- **Fix.** The logs move in step, through `replica.Constraints`. The control log takes no step until the new node
  reports that it has caught up on both. The telemetry log only repeats the promotions and removals that the control log
  has committed. The commands read both logs linearizably, and judge by the states that the status shows.
- **Test.** `TestConstraintsDelayEachStepAndSelectSuccessor`, `TestReplacementIsCancelledDuringTelemetryCopy`,
  `TestCommandsDuringReplacement`. The reproduction passes.
- **Cost.** A new node votes in the control log only after its copy of the telemetry store, which takes minutes at 4,000
  sites, and no longer after a second. Membership commands need a quorum in both logs. The placement report has one more
  field.
