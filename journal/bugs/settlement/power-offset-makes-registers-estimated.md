# A power sensor's offset made exact registers settle as estimated

ID: fixes14b-4

- **Found by:** A model tester, on real processes. A regression of 028ca33a.
- **Symptom:** With an offset of +200 W, three orders were `estimated`, one at 146 Wh for 139 Wh.
- **Cause:** A discharge from 10 W that the register omitted was evidence of a slow register.
- **Fix:** Below 1 kW it is no evidence if the register counts single Wh and rose at three successive readings.
- **Test:** `TestPositivePowerOffsetLeavesAFastRegisterComplete` failed without the fix.
- **Cost:** None measured. Without such a discharge in the nearby readings, an offset cannot be told from a slow register, so
  the row stays `estimated`, with its uncertainty.
- **Failed attempt:** A model tester found the same with charging orders (-152 Wh for -139 Wh). Accepting an exact charge
  register as proof [hid a low discharge](low-discharge-taken-for-an-offset.md), and was reverted.
