# An acknowledged alarm hid a second failure (also a-m 33)

ID: settle-10

- **Found:** A model tester acknowledged `schedule_at_risk` and `standby_call_missed`, and caused another failure. The
  journal admitted the same for sites beyond the first 20.
- **Cause:** These alarms had no scope, and a scope held only 20 site IDs.
- **Fix:** From cluster version 4, a scope names its trades, raises or events, and has a bit for each site.
- **Tests:** `TestSecondMissedCallRaisesANewAlarmFromVersion4`,
  `TestOtherSiteBeyondTheListedOnesRaisesANewAlarmFromVersion4`.
- **Rerun:** The reproduction `acknowledged-alarm-hides-second-schedule` and
  `acknowledged-alarm-hides-second-missed-call` passes on real processes.
- **Cost:** One bit for each site in an alarm's log entry. An open alarm about trades is raised anew at the upgrade.
