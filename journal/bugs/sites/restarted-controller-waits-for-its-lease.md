# A controller that restarts at once waits 6 s for its lease

- **Found by** `minute` seed 31, after [another change](restart-gets-stated-power.md) had made it drift. A controller
  restarted within 0.4 s under changing setpoints, and the fleet lacked its power for 5.8 s.
- **Cause.** Its node still awaited the acknowledgements of envelopes that it had sent to the earlier boot, so the new boot's first
  statuses were overdue. The leader renews no overdue site. It restated the setpoints instead, under the old anchor, and the wait
  for that envelope kept three more reports overdue.
- **Fix.** A node forgets a site's unanswered envelopes when it gets the status of another boot. No entry or state changes.
- **Test.** `TestRestartedControllerIsLeasedDespiteUnansweredEnvelopes`. In a finer run of 126 restarts, 8 took over 5 s before, and
  the slowest now takes 0.51 s. It was not run on real processes.
