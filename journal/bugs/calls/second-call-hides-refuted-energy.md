# A second call erases what frozen sites have not delivered

- **Found:** By an independent tester (a model), on real processes. aedc7887 has it too.
- **How it showed:** Half of the controllers froze for 17 s under a discharge order, and two calls started meanwhile. The fleet delivered 93% of their energy, and both were shown as complete.
- **Cause:** `correctCallEnergy` reset `callMeters` at each change of the active calls. It did not keep the discharge that silent sites had stated, so their registers could not refute it.
- **Fix:** The earlier set of calls stays as a [period](../../call-periods.md) until its silent sites have returned. The case then delivered 102.7%.
- **Tests:** `TestCallGetsItsRefutedEnergyAfterAnotherStarts`, `TestNewLeaderGivesEachCallItsRefutedEnergy`,
  `TestCallsGetTheirRefutedEnergyAfterARestartWithoutACheckpoint`, and the case `second-call-hides-refuted-energy`.
- **Cost:** One more reading of the registers at each change of the active calls, and a list in an entry (tag 44, cluster version 7).
