# A trade between two refreshes of both the power and the registers is settled at 0 Wh

- **Found by:** a model tester, on real processes. It is open.
- **Symptom:** With a refresh every 8 s, orders of 332 Wh were settled at 0 to 28 Wh, and `complete`.
- **Cause:** A lag is estimated from the power, and no reading shows the trade's.
- **Not fixed:** No fix was tried. The readings equal those of an exact register and a pulse between two later readings, so they
  cannot locate the energy. Only an uncertainty for the whole time since the previous update could be given.
- **Test:** `TestKnownIssueTradeBetweenTwoRefreshesOfThePowerIsSettledAtZero` is expected to fail.
