# A stop reached the last simulated site after 13 s

- **Found by:** an independent tester (a model), at 250,000 real sites.
- **Symptom:** The median site rested after 1 s, and the last after 13 s.
- **Cause:** The stop files of the first sites took the cores that the others needed for their envelopes.
- **Fix:** A large process [writes those files later](../../fleet-stop.md).
- **Test:** `TestOnlyAnOperatorStopOfALargeSimulatedFleetIsWrittenLate`.
- **Cost:** None at a real site.
