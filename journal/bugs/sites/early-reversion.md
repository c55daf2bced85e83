# A timer that expired early counted as a conflict

ID: fixes7a-6

- **Found by:** a model tester of the fixes, on real processes.
- **Symptom:** A false `conflict` behind a slow gateway, on an inverter whose timer rounds down and clears `WSetEna`.
- **Cause:** The driver excused a cleared `WSetEna` only after the timer's full duration.
- **Fix:** It also does so in the last second, unless `WSetRvrtRem` shows that the countdown still runs.
- **Test:** `TestEarlyReversionIsNoConflict` was the expected failure. The tester's script passes.
- **Rejected or left:** Excusing that second always would hide another client
  (`TestDisabledControlIsAConflictWhileTheCountdownRuns`).
- **Cost:** A client that only clears `WSetEna` can go unnoticed at an inverter that then shows no countdown.
