# A load ramp made a correct meter count as lost

ID: connect-6

- **Found by:** a model tester, on real processes.
- **Symptom:** Under an import limit and a load that rose by 2.2 to 3.6 kW/s, up to 7 of 8 sites flagged `load_unknown`,
  stopped their batteries and imported up to 295 kW.
- **Cause:** The response check took growing power at an unchanged import for a meter that ignores the battery. While a
  meter limit sets the power, a rising load gives exactly those readings.
- **Fix:** While a meter limit sets the power, a missed step is no fault. The site instead changes its power on purpose
  (`responseTrial`), and only a reading that does not follow a reduction of 15% is one.
- **Test:** `TestLoadRampNeitherLosesTheMeterNorStopsTheBattery`,
  `TestReversedMeterUnderAnImportLimitIsLostAtEveryDelay`.
- **Rerun:** `load-ramp-fails-exact-meter` and its control pass.
- **Rejected or left:** The first version asked which limit binds the setpoint. It passed its tests and lost 7 of 8
  meters on real processes: dispatch clamps the setpoint to the range that the site stated, so no limit binds it. The
  site now compares its power with the bounds of the last 10 s, and the tests clamp the setpoint too.
- **Cost:** A trial can exceed an import or demand limit by 5% of rated power, or by 15% in its last step, for up to
  `max_delay_ms` plus 3 s each. A reversed meter under a limit is found after the trial, not at the first missed step.
