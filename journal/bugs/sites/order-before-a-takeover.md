# An order before the takeover of a shared inverter was settled as a blackout

ID: fixes13c-1

- **Found by:** a model tester, on real processes. A regression of [an earlier fix](../settlement/takeover-misses-or-repeats-energy.md).
- **Symptom:** After a Modbus outage of 8 s, an order of 2,499 Wh was settled at 957 Wh.
- **Cause:** A gap restarted the wait for the takeover but not the `conflict`, so the site followed orders without reporting them.
- **Fix:** A secondary controller has a `conflict` until 5 s after its takeover.
- **Failed attempt:** Ending it at the takeover still lost 160 Wh, because the first reading is flagged as an island's.
- **Test:** `TestSecondHostFollowsNoSetpointBeforeItsTakeover` failed without the fix.
- **Cost:** A secondary site follows orders 5 s later, and up to 35 s later after such an outage.
