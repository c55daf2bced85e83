# A register dip that returned was counted as energy

ID: site-4

- **Found by:** a model tester, on real processes.
- **Symptom:** Three dips of 10 kWh at an idle inverter gave 30 kWh.
- **Cause:** The fall started an epoch, and the return was within a tolerance that came from the error of the SoC. A
  spike upward was counted for the same reason.
- **Fix:** The registers have their own tolerance, and may rise by what the measured or commanded power explains. After
  a fall, an unexplained rise of a quarter of it starts an epoch.
- **Test:** `TestRegisterThatDeviatesAndReturnsAddsNoEnergy`.
- **Rerun:** `register-dip-adds-energy` passes.
- **Rejected or left:** Reporting the highest value so far would lose the whole amount of a lasting fall.
- **Cost:** The return loses one sample's energy.
