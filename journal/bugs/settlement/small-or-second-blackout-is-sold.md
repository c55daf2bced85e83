# A small blackout in a Modbus cut was sold, and so was a second one

ID: fixes18b-9

- **Found by:** a model tester, on real processes.
- **Symptom:** 623 Wh at a site of 250 kW were sold. So were 1,250 Wh in a second cut, although the equal first blackout was not.
- **Cause:** The threshold counted the register's lag twice. The outlier filter's allowance for the first blackout also
  counted as an explanation of the second.
- **Fix:** The lag counts once. A separate balance holds only commanded and measured discharge.
- **Tests:** `TestSmallBlackoutWithinAnOutageIsFlagged` and `TestSecondBlackoutWithinAnOutageIsFlagged` failed without the fix.
- **Rerun:** Both sites sell 0 Wh, not 622 Wh and 1,247 Wh.
- **Left:** Up to about 8 s of rated power are not flagged, and 12 s after a restart. A register may lag by 5 s, so a lower
  threshold would take sales for islands.
