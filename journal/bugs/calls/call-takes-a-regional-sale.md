# A call took a region's sale beside a fleet order and an opposite signal (open)

ID: fixes19a-8

- **Found by:** a model tester, on real processes.
- **Symptom:** A delivered sale was settled at 971 of 1,389 Wh, and `complete`.
- **Cause:** The signal's charge hid the call's energy. Settlement offset that charge with the request of a fleet order that
  no site delivered, and so took the call's energy from the sale.
- **Failed attempt:** Counting only the part of a fleet order that charges settled that sale in full. But a sale that the call had
  suspended then got the call's energy too (fixes20a-2). The meters read the same in both cases, so it was reverted.
- **Test:** `TestKnownIssueCallTakesARegionalSaleBesideAnOrderAndAnOppositeSignal` is expected to fail.
