# A clock step back settled a slow register's update twice

ID: fixes11-2

- **Found by:** a model tester.
- **Symptom:** After an order of 1,107 Wh and a step of -15 s, an order of 280 Wh across the update got 1,359 ± 69 Wh.
- **Cause:** `buildPasses` estimated each pass alone. The first kept its lag, and the second counted the whole update.
- **Fix:** Lags are estimated once, over all readings in the order in which the site took them.
- **Test:** `TestUpdateAfterAStepBackIsSettledOnce`.
- **Cost:** Not measured. No more readings are decoded.
