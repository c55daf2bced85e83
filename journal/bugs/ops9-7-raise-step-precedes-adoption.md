# After a recovery, a step of a running raise became the regular reserve

- **Found by:** a model tester, with a raise that became urgent during the outage.
- **Cause:** The raise could move the saved reserve before the adoption, so the site's report matched nothing.
- **Fix:** A raise moves no floor that awaits its adoption.
- **Tests:** `TestRaiseMovesNoFloorBeforeItsAdoption`, `TestRecoveredStepOfASavedRaiseEndsWithIt`.
- **Cost:** A recovered site's next step follows its first renewal by up to 1 s.
