# An old leader hides an incomplete upgrade (ops12-9)

- **Found by** a model tester. Two of three voters were upgraded, and the third led. `zephra alarms` showed nothing, so the
  last check of the upgrade passed.
- **Cause.** Only the leader evaluates alarms, and 3c86fe0 compares the voters with its own version.
- **The released program cannot be changed.** An upgraded follower could take the leadership by itself, but that adds an
  election to every upgrade, and would undo an operator's transfer to an old voter. That was not built.
- **Correction.** The upgrade's step now makes an upgraded voter the leader before the check. The tester's control does
  that, and gets the alarm.
- **No test.** It needs the released program. The tester's script still fails, because it leaves the old voter leading.
