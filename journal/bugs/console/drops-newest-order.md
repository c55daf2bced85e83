# The console dropped the newest order if an equal, earlier one was lost

ID: clients17-9

- **Found by:** a model tester.
- **Symptom:** An order of 100 kW was lost, and 200 kW was saved. A further order of 100 kW was at once `superseded`.
- **Cause:** The tab repeated the unresolved request with its old `sequence`.
- **Fix:** If the tab has sent another order since and finds no result, the repetition keeps its key and takes the new
  sequence. Orders carry a fingerprint, so a first attempt that was saved still counts as the same change.
  `zephra console` forwards that header.
- **Test:** `TestRepetitionOfALostOrderReplacesAnOrderThatWasSentSince`, `TestRenumberedRepetitionOfASavedOrderIsSavedOnce`
  and `TestLocalServerForwardsTheFingerprint`. The tester's case fails before and passes after on real processes.
- **Cost:** Before cluster version 4 there is no fingerprint. If the first attempt was saved and its lookup fails, the
  renumbered one is then refused as a `conflict`.
