# A Modbus cut replaced a measured recharge by the full rating

ID: fixes20b-5

- **Found by:** a model tester.
- **Symptom:** A battery accepted 20 kW of a 250 kW recharge, and its link was cut after 6 s. The fleet delivered 330 kW
  for an order of 100 kW.
- **Cause:** c4fc4b86 assumed the commanded power for as long as the power was settling, which lasts until the stall timeout.
- **Fix:** The commanded power is assumed only if the last sample shows no charging, and either is within the device's
  response delay of the command or states that the inverter is starting.
- **Test:** `TestMeasuredLimitOfARechargeIsStatedInAnOutage` failed without the fix.
- **Cost:** If an inverter's power still reads 0 W after its response delay (1 s for SunSpec), a cut at that time leaves its
  recharge uncounted, as before c4fc4b86. Those samples equal the ones of a battery that accepts no charge.
- **Rerun:** On real processes the fleet delivers 100 kW with a limit of 20 kW or 0 kW, and with a cut at the start of a recharge.
