# Energy registers that update once a minute lost all energy

ID: site-12

- **Found by:** a model tester, on real processes.
- **Symptom:** 0 of 8,331 Wh.
- **Cause:** A rise was bounded by the time since the last sample, so each update started an epoch.
- **Fix:** The bound includes the energy since the register last changed.
- **Test:** `TestRegisterThatUpdatesOnceAMinuteLosesNoEnergy`.
- **Rerun:** `slow-energy-register-loses-energy` passes.
- **Cost:** None.
