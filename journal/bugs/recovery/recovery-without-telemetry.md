# A survivor without telemetry could not be recovered

Suspected by a model tester, and reproduced on real processes with a missing directory and with a corrupt manifest.
`force-recovery` failed, so the newest reserves and settings were lost although the control log was whole.

`--discard-telemetry` now starts with an empty store, and the error names it. Doing that without a flag was rejected,
because another survivor may have the telemetry. `TestSurvivorWithoutTelemetryIsRecoveredOnlyIfThatIsDiscarded` shows it.

Cost: one flag.
