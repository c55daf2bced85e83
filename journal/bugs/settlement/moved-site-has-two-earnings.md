# A moved site had two earnings

ID: settle-16

- **Found:** A model tester changed a site's region after the month.
- **Cause:** The cached report did not compare the region or the rating.
- **Fix:** It compares both.
- **Tests:** `TestEditsOfASiteReachItsPastEarnings`.
- **Rerun:** The reproduction `moved-site-has-two-earnings` passes on real processes.
- **Cost:** None.
