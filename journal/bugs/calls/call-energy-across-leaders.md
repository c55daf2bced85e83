# A new leader miscounted a call's energy

ID: n-z-3

- **Found by** the deterministic simulation, in about a third of its failing seeds. A call that had its energy ran on for
  5 s, or caught up with extra power. The new test also showed a call that ended short.
- **Cause.** Only the leader's memory held the registers that correct a call's power samples. A new leader's first sample
  stood for the whole gap, a gap of over 19 s counted as nothing, and the errors of the earlier leader stayed.
- **Fix.** The leader saves each site's register at the start of a call and every 30 s, and the state sums the samples
  since then. A new leader corrects as much as the registers prove, with the worst case for each site that it has not heard.
- **Rejected.** Counting the gap at the saved setpoints needs no state, but would end a call short if sites had stopped.
  One sum of all registers is useless as soon as one site is offline.
- **Tests.** `TestCallCountsTheEnergyOfAnOutageOfTheCenter`, `TestNewLeaderMakesUpForFrozenControllers`.
- **Cost.** One register for each site in the state, and in one entry every 30 s during a call (tag 36, cluster version 4).
- **Left.** No correction spans the start or end of another call, or the time that the calendar loses in a restart of all
  voters, or a meter that was reset. The call then delivers too much, within its limit of 5 s and 1%.
  `TestKnownIssueCallRunsOnAfterMetersResetInAnOutage` is expected to fail.
- **Failed attempt for a reset.** I counted a new epoch's register as the energy since the reset, if it was plausible. The
  call still ran on for 5.7 s, because nothing proves the energy between the checkpoint and the reset. A new epoch also need
  not start at zero. The leader has the same evidence if the batteries stopped and the new registers began at those values.
  Counting them would then end the call short, so it runs on.
