# An inverter that stayed in standby was never found under changing orders

ID: clients3-4

- **Found by:** a model tester, on real processes, in a review of earlier fixes.
- **Symptom:** Half of each order was missing for 280 s, and no fault named the site.
- **Cause:** Its 2 minutes began again with each change of direction, and at each zero.
- **Fix:** They are the sum of the time under nonzero commands since the inverter last ran.
- **Test:** `TestInverterThatNeverStartsIsFoundUnderChangingOrders`.
- **Rerun:** `standby-inverter-never-detected` passes.
- **Cost:** None.
