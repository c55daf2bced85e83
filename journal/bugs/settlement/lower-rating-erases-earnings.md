# A lower rated power erased past earnings

ID: settle-6

- **Found:** A model tester edited a site after it had sold energy.
- **Cause:** The test for implausible intervals used the present rating.
- **Fix:** From cluster version 4 the state keeps the highest former rating, which the test uses.
- **Tests:** `TestEditsOfASiteReachItsPastEarnings`, `TestEditRemembersAHigherPowerFromVersion4`.
- **Rerun:** The reproduction `lower-rated-power-erases-earnings` passes on real processes.
- **Cost:** For an edit before the upgrade, raise the power and lower it again.
