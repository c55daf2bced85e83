# An inverter that clears `WSetEna` on reversion raised `shared_inverter`

ID: clients6-4

- **Found by:** a model tester, on real processes.
- **Symptom:** Behind a gateway with a silent meter, a site with one controller delivered 83 of 5,556 Wh and confirmed no
  share.
- **Cause:** Each delay let the timer expire, and the cleared `WSetEna` counted as another client's write.
- **Fix:** `WSetEna` is compared only until the timer of the last write expires.
- **Test:** `TestDisabledControlIsAConflictOnlyBeforeTheTimerExpires`.
- **Rerun:** `silent-meter-causes-conflict` delivers 5,324 of 5,556 Wh.
- **Cost:** A client that changes only `WSetEna` during such a delay raises no fault. The point is still rewritten.
