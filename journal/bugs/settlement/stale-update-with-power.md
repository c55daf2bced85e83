# A trade that ended at a refresh of stale values was `complete` and up to 43% short

ID: fixes18b-10

- **Found by:** a model tester, on real processes.
- **Symptom:** With a refresh every 8 s, orders of 400 Wh were `complete` at 228 to 279 Wh.
- **Cause:** [The search for an unsampled update](../sites/stale-power-and-register.md) stopped at a reading with power.
- **Fix:** An update after an idle reading also counts if it exceeds what the next reading's power explains.
- **Test:** `TestUpdateThatExceedsTheFirstPowerOfATradeIsUnsampled` failed without the fix.
- **Rerun:** All 16 phases are within their uncertainty. Before, 3 were not.
- **Cost:** At such an inverter, a trade that starts or ends in the 30 s before that update is `estimated`.
