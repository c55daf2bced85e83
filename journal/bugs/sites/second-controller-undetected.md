# Two idle controllers on one inverter did not detect each other

ID: clients6-3

- **Found by:** a model tester, on real processes.
- **Symptom:** 618 kWh of reserve from a battery that held 450 kWh, with no fault.
- **Cause:** Only the second controller's timer test [started a conflict](two-hosts-on-one-inverter.md). If the
  first one missed it, both wrote equal points from then on.
- **Fix:** The timer of a zero setpoint always differs from the inverter's present one, and not only in a conflict.
- **Test:** `TestHostThatMissesTheTimerTestOfASecondHostDetectsIt`.
- **Rerun:** `second-controller-undetected` passes.
- **Rejected or left:** Cycling only after a reconnection would miss a paused controller.
- **Cost:** `WSetRvrtTms` of an idle inverter changes with each write. The number of writes is the same.
