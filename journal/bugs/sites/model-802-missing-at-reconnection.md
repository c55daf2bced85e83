# A reconnection without model 802 wrote to register 10

ID: site-3

- **Found by:** a model tester, on real processes.
- **Symptom:** 29 writes outside the SunSpec map, and a lasting `command_refused`.
- **Cause:** The block of the previous connection stayed, and the address of the absent model was zero.
- **Fix:** An absent model has no block. The driver looks for it at the end of the chain every 10 s, also if it was
  absent at the start.
- **Test:** `TestModel802ThatIsListedLateGetsTheFloor`.
- **Rerun:** `reconnect-without-battery-model` passes.
- **Cost:** One request in 10 s at an inverter without model 802.
