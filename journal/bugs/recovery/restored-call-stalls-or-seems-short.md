# A call that a backup has only as announced stalls, or seems short (open)

ID: ops17-lead

- **Found by:** A model tester, as a lead. Both parts repeated on real processes: six sites, a call of 600 kW for 100 s,
  and a restore 15 s into it.
- **Symptom:** Without a contingency, the fleet stopped within seconds and delivered nothing until `commitment set`.
  With one, and that command in time, the call got 17.6 of 16.7 kWh, but `standby_call_short` predicted 1.8 kWh too
  little until its end.
- **Cause:** The backup lacks the entry that spent the commitment, so the leader sees a deficit, and raises the shares over
  the released charge. It also lacks the call's samples, so the forecast counts the time before the restore as missed.
- **Failed attempt, for the stall:** Raise no share during a call until `commitment set`. In the energy model the call
  then ran on, but with a contingency the reserve fell 101 kWh below a commitment of 800 kWh that it had met before.
  Nothing replaced a failed battery's share either. The leader cannot tell a lost release from a lost share, and the
  lost entries may have ended the call.
- **Failed attempt, for the alarm:** Count the unobserved time as delivered. For a call that had delivered nothing
  during the outage, the forecast then showed 2 kWh of a real shortfall of 199 kWh. Only the meters can tell the two
  apart, and they are read after the call.
- **Test:** `TestKnownIssueRestoredSharesRetakeTheReleasedEnergyOfACall` and
  `TestKnownIssueRestoredCallThatIsDeliveredHasAShortfall` are expected to fail.
- **Workaround:** Run `commitment set` as soon as the sites are leased. The metered result after the call counts.
