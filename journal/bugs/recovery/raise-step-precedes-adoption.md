# After a recovery, a step of a running raise became the regular reserve

ID: ops9-7

- **Found by:** a model tester, with a raise that became urgent during the outage.
- **Cause:** The raise could move the saved reserve before the adoption, so the site's report matched nothing.
- **Fix:** A raise moves no floor that awaits its adoption.
- **Tests:** `TestRaiseMovesNoFloorBeforeItsAdoption`, `TestRecoveredStepOfASavedRaiseEndsWithIt`.
- **Cost:** A recovered site's next step follows its first renewal by up to 1 s.

## Ending that raise early kept the step

- **Cause:** A small battery's target, or a step on the way, matched no saved level. It was adopted as a lost raise, which
  `reserve end-raise` does not end. On real processes the reserve stayed at 200 kWh, and now returns to 60 kWh.
- **Fix:** A reserve belongs to the saved raise if the site reports that raise's end, and the raise claims that much by now.
  A level that the raise does not claim yet may be a lost raise, so it stays until its end.
- **Test:** `TestEndRaiseReleasesTheRecoveredStepOfASavedRaise`.
- **Cost:** A lost raise with a lower level and exactly the same end now ends with the saved one. At a site that had
  reached the saved target, that was already so. The rule is part of cluster version 5.
