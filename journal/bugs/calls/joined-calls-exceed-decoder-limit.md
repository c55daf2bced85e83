# The joint release of over 201 calls ends every voter (open)

- **Found by:** an independent tester (a model), on real processes. A regression: aedc7887 has no joint release.
- **Symptom:** 200 announced calls start, and 16 immediate ones arrive at that moment. All voters exit with "cannot decode
  control entry", and again after each restart. 216 immediate calls that wait for the end of a split do the same.
- **Cause:** `codeCallRound` limits `JoinedIDs` to `maxOpenCallCount`, but `immediateCallSlotCount` more calls can be open.
  Only the decoder checks the limit, so the entry is committed.
- **Test:** `tests/cases/joined-calls-exceed-decoder-limit`.
