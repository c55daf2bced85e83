# A call that starts in an outage drops the running call's checkpoint (open)

- **Found by:** an independent tester (a model), on real processes. aedc7887 has it too.
- **Symptom:** An offline call runs through 35 s without voters, in which a second one starts. Both get their power. The
  first runs on and gets 108%. The second shows a certain shortfall of a third of its energy, with `standby_call_short`.
- **Cause (from the code):** `correctCallEnergy` inherits a checkpoint only for the same set of calls, and `recordOutage`
  covers only the time since the newest call's start. `ForecastCalls` then gives a part of the first call's unrecorded
  energy to the second, which has no uncertainty to subtract.
- **Test:** `tests/cases/call-starting-in-outage-drops-checkpoint`.
