# Simultaneous calls released their shares one at a time

- **Found by:** an independent tester (a model), on real processes. aedc7887 has it too.
- **Symptom:** Without a fault or free charge, 100 calls of 12 s that needed 3% of the commitment got 31 to 53% of their
  energy. One call of the same sum was met. Longer calls raised a false `standby_call_short` meanwhile.
- **Cause:** `computeCallSupply` selected one call, and each needed its own contact check and allocation round.
- **Fix:** From cluster version 7, one round makes the first release of all calls that await it (`CallRound.JoinedIDs`). The
  forecast counts all of them in any version.
- **Test:** `TestSimultaneousCallsReleaseTogether`, `tests/cases/simultaneous-calls-release-serially`.
- **Cost:** A new field in the log. A round is void if one of its calls ends before it is saved, and the next repeats it.
- **In a deficit** a round spends only what it lowers, so its calls take that energy in turn (`TestSimultaneousCallsReleaseTogetherInADeficit`,
  `TestSimultaneousCallsInADeficitKeepTheCommitment`).
- **Left:** The rest of a partial first release is still made for one call at a time.
