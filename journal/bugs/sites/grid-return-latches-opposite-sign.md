# A healthy inverter got `opposite_sign` after a blackout

- **Found:** By an independent tester (a model), on real processes. The grid returned to nearly empty batteries whose
  `W` was 4.9 s old, and two of eight never refilled. The test shows the same after a restart.
- **Cause:** `provesOppositeSign` excused an old measurement only after a command of this boot with power. Near the
  floor a backup command has none.
- **Fix:** An island, and any power in a sample that no known command explains, count as a command in that direction.
- **Test:** `TestPowerFromBeforeTheGridsReturnOrARestartIsNoOppositeSign`,
  `tests/cases/grid-return-latches-opposite-sign`.
- **Cost:** For 25 s after such a sample, a reversed inverter is stopped as `uncontrolled`, up to 5 s later.
