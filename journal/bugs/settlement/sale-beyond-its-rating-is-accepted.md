# A region sold twice its rating beside a fleet purchase

- **Found:** An independent tester (a model), on real processes.
- **Symptom:** A region of 2 MW sold 3.6 MW, ran at 0.6 MW, and was settled in full. The offer was twice its rating.
- **Cause:** Admission and offers checked only the sum of the trades.
- **Fix:** Both also solve the position without the claims around the scope that run against its trades.
- **Tests:** `TestRegionsSaleMustFitWithoutTheFleetsPurchase`.
- **Cost:** One more solution for such a request. Other requests are decided as before.
