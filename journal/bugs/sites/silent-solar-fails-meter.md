# A silent solar inverter failed the meter behind the same gateway

ID: clients17-10

- **Found by:** a model tester, on real processes.
- **Symptom:** With a gateway timeout of 3 s, the site raised `meter_lost`, gave no power for 11 s and lost its share.
- **Cause:** [Only the inverter's reads](silent-solar-interrupts-battery.md) waited for a gateway that a silent unit had blocked.
- **Fix:** The meter's read waits too, if the meter has its own connection.
- **Test:** `TestSilentSolarInverterFailsNoReadOfTheMeter` failed without the fix.
- **Rerun:** The tester's case passes.
- **Cost:** That wait delays one control step by up to 5 s in each 5 minutes, as on the inverter's connection.
  See [its alarms](meter-wait-silences-site.md).
  A model tester measured a gateway timeout of 5 s: an order lacked its power for 2.5 s, and a fleet of one site raised `split`.
