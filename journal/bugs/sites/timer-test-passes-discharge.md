# The timer test passed an inverter that reverts to a discharge

ID: connect-4

- **Found by:** a model tester, on real processes.
- **Symptom:** An inverter whose own mode discharges 150 kW passed, and kept discharging after a kill.
- **Cause:** Any power other than the test's counted as stopped after 5 s.
- **Fix:** Only idle power or a small consumption counts. The test starts from rest, and waits 8 s if `WSetEna` has
  cleared. A missing `W` or `WSet` is no evidence. Once `WSet` has reverted, `W` has 8 s to show it.
- **Test:** `TestTimerTestFailsAnInverterThatRevertsToADischarge`, `TestTimerTestToleratesOldValuesOfThePower`.
- **Rerun:** `timer-test-passes-discharging-inverter` passes.
- **Rejected or left:** Failing every inverter that clears `WSetEna` would stop those whose own mode is idle.
- **Cost:** A restart during a discharge offers power only after the inverter has stopped and then passed.
