# The meter's wait for a blocked gateway silences the site (open)

ID: fixes18b-7

- **Found by:** a model tester, on real processes. A regression of [that wait](silent-solar-fails-meter.md).
- **Symptom:** With a silent solar inverter and a gateway timeout of 5 s, an order lacked 2.5 s of power, and a fleet of one site
  raised `split`.
- **Cause:** The meter's read blocks the control step, and so the commands and the reports.
- **Test:** `TestKnownIssueSilentSolarInverterBlocksASample`.
- **Failed attempt 1:** The meter kept its last value while the gateway was blocked. The tester's case passed, but samples
  showed a value up to 4 s old as a valid load. The meter limits rely on `max_delay_ms`, which is 1 s in that case.
- **Failed attempt 2:** The wait was halved. On real processes the order lacked 0.5 s and `split` was gone, but `meter_lost`
  returned. That fault is the old bug, which takes the power and the share of a site with a meter limit.
- **Not tried:** Reading the meter outside the control step.
- **Decision:** The wait stays, because the old bug was worse. A gateway timeout of 2 s avoids both.
