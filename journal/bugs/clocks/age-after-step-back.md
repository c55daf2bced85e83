# A step back understated the age of readings from before a reboot

ID: a-m-22

- **Found by:** a model tester, in a run on several machines. The documents kept it as an assumption.
- **Symptom:** After an accepted step back of an hour, a 15-minute-old reading from before its site's reboot was shown
  as 1 ms old.
- **Cause:** No monotonic clock spans the reboot, so the age came from calendar time. The state held only the signed sum
  of the steps.
- **Fix:** From cluster version 4 the state holds the sum of the steps back, and the latest time that one of them
  repeated. The age of another boot's reading from up to that time includes the sum.
- **Test:** `TestAgeFromBeforeARebootIncludesAcceptedStepsBack`, `TestStepBackIsRememberedAfterAStepForward`. It was not
  rerun on real processes.
- **Rejected or left:** Steps that were accepted before version 4 are not known.
- **Cost:** Two fields in the state. Such an age can be overstated by the sum.
