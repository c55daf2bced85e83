# A site that was imported after a finished restore made a `complete` row `incomplete`

- **Found by:** an independent tester (a model), on real processes. Case: `tests/cases/new-site-reopens-restored-rows`.
- **Showed as:** The month could not close. aedc7887 did not have this bug.
- **Cause:** Settlement awaited every site without a lease in a recovered cluster, also one that `Site.IsNew` marks.
- **Fix:** It uses `State.MayHavePower`, as stops and limits do.
- **Test:** `TestSiteThatIsAddedAfterAFinishedRecoveryIsNotAwaited`.
- **Cost:** None.
