# A call took a region's sale beside a fleet order and an opposite signal

- **Found by:** a model tester, on real processes.
- **Symptom:** A delivered sale was settled at 971 of 1,389 Wh, and `complete`.
- **Cause:** The signal's charge hid the call's energy. Settlement offset that charge with the request of a fleet order that
  no site delivered, and so took the call's energy from the sale.
- **Fix:** Only the part of a fleet order that charges counts there.
- **Test:** `TestCallTakesNoRegionalSaleBesideAnOrderAndAnOppositeSignal` failed without the fix.
- **Rerun:** The sale is settled at 1,389 Wh.
- **Cost:** None measured.
