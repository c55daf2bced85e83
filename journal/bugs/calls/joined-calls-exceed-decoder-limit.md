# A release for over 201 calls stopped every voter

- **Found:** By an independent tester (a model), on real processes. 216 calls waited for their first release. Every voter exited at the entry, and again at each restart.
- **Cause:** Two unreleased fixes met. One lists the waiting calls in an entry, with the decoder's limit of 200. The other allows 216 open calls.
- **Fix:** Both use `maxTotalCallCount`.
- **Test:** `TestReleaseForEveryOpenCallCanBeDecoded` failed without the fix.
